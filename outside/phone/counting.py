"""From events to a record (section 6)."""

import math
from dataclasses import dataclass
from typing import Any

from . import domains, jobs, questions, sampling
from .messages import JOB, days_touched


@dataclass(frozen=True)
class Limits:
    needs_noise: bool = True
    epsilon: float = 8
    delta: float = 1e-8
    k: int = 50
    daily_rho: float = 0.007125
    daily_delta: float = 1e-9 / 28
    work: float = 131_072
    effort: float = 262_144


NO_LIMITS = Limits(False, math.inf, 1, 1, math.inf, math.inf, math.inf, math.inf)


def answered(offered_jobs, slot, limits):
    """For each job in turn, whether the phone answers it."""
    spent = 0, 0, 0, 0
    for job in offered_jobs:
        with_it = [before + more for before, more in zip(spent, reserved(job, limits), strict=True)]
        fits = slot in job.slots and job.k >= limits.k and bool(job.budget or not limits.needs_noise)
        if job.budget:
            fits = fits and job.budget.epsilon <= limits.epsilon and job.budget.delta <= limits.delta
            fits = fits and affords_an_answer(job)
        most = limits.daily_rho, limits.daily_delta, limits.work, limits.effort
        fits = fits and all(total <= limit for total, limit in zip(with_it, most, strict=True))
        spent = with_it if fits else spent
        yield fits


def reserved(job, limits):
    """A day's rho, delta, work and effort. Encoding a job is slow, so work is left out where it has no limit."""
    fields = job.max_cohorts * (len(jobs.caps(job)) + len(job.dimensions))
    subtotals = len(job.dimensions) if "true" in job.question else 0
    has_work = limits.work < math.inf and not job.question.startswith('{"edition":')
    work = len(JOB.write(job)) + subtotals * len(job.question.encode()) + 1024 + 64 * fields if has_work else 0
    has_effort = limits.effort < math.inf
    counting = work, (1 + subtotals) * effort_of_a_level(job) + effort_of_placing(job) + fields if has_effort else 0
    if not job.budget:
        return 0, 0, *counting
    days = days_touched(job.slots)
    return jobs.rho(job.budget.epsilon, job.budget.delta) / days, job.budget.delta / days, *counting


def effort_of_a_level(job: Any) -> int:
    adding = sum(24 + len(counter.name.encode()) // 16 for counter in job.counters)
    return 96 + 14 * int(job.question.count("{")) + len(job.question.encode()) // 16 + adding


def effort_of_placing(job: Any) -> int:
    total = 0
    for dimension in job.dimensions:
        kind, terms = dimension.domain
        search = {"listed": 1024, "opaque": 3072 + 2 * job.question.count(",")}.get(kind, 0)
        names = sum(2 + len(name.encode()) // 16 for name in terms) if kind == "names" else 0
        total += 24 + len(dimension.column.encode()) + search + names
    return total


def affords_an_answer(job):
    def cheapest(variances):
        return 1 / (2 * variances[0]) + 1 / (2 * max(variances[1:], default=math.inf))

    price = sum(min(cheapest(each.variances) for each in kind.calibrations.values()) for kind in job.releases)
    return price <= jobs.rho(job.budget.epsilon, job.budget.delta) * 28 / max(days_touched(job.slots), 28)


def position(value, domain, lists, rollup):
    kind, terms = domain
    if kind == "range":
        values = range(terms.first, terms.first + terms.count) if isinstance(value, int) else ()
    else:
        values = terms if kind == "names" else lists[terms.blob]
    place = values.index(value) if value in values else None
    return None if rollup and place == jobs.domain_size(domain) - 1 else place


def cohorts_of(row, job, question, lists):
    """The row's own cohort, and then its subtotals. Each is None if it needs a position that the row lacks."""
    select = question["select"]
    values = [select[d.column](row, 0) if d.column in select else row.get(d.column) for d in job.dimensions]
    if question["beside"]:
        number = 0
        for column, listed in question["beside"]:
            value = select[column](row, 0) if column in select else row.get(column)
            if value not in listed:
                return []
            number = number * len(listed) + listed.index(value)
        return [key] if isinstance(values[0], str) and (key := domains.key_beside(values[0], number)) else []
    if jobs.is_opaque(job):
        return [key] if isinstance(values[0], str) and (key := domains.key(values[0])) else []
    places = [position(v, d.domain, lists, question["rollup"]) for v, d in zip(values, job.dimensions, strict=True)]
    sizes, found = [jobs.domain_size(dimension.domain) for dimension in job.dimensions], []
    for at, dimension in enumerate(job.dimensions):
        last = sizes[at] - 1 - question["rollup"]
        if places[at] is None and dimension.column in questions.others(job.notes) and last >= 0:
            places[at] = last
    for kept in range(len(places), -1, -1) if question["rollup"] else [len(places)]:
        if None in places[:kept]:
            found.append(None)
            continue
        cohort = 0
        for at, size in enumerate(sizes):
            cohort = cohort * size + (places[at] if at < kept else size - 1)
        found.append(cohort)
    return found


def amounts(row, earlier, job, select):
    found = [select[counter.name](row, earlier) if counter.name in select else 1 for counter in job.counters]
    found = zip(found, sampling.roles(job), strict=True)
    return [max(0, amount) if isinstance(amount, int) and role != "cut" else 0 for amount, role in found]


def cells(job, tables, lists, coin=sampling.secret_coin):
    """The job's cells, as (cohort, counts). `tables` gives the rows of each table, oldest first."""
    if not (question := questions.read(job.question)) or not sampling.fits(job):
        return []
    sizes = [len(listed) for _, listed in question["beside"]]
    has_room = len(sizes) <= 8 and 0 < math.prod(sizes) <= domains.NUMBERS_BESIDE
    if sizes and not (has_room and jobs.is_opaque(job) and not question["rollup"]):
        return []
    levels = [{} for _ in range(1 + len(job.dimensions) * question["rollup"])]
    for row in tables.get((question["from"], "whole days") if question["whole_days"] else question["from"], []):
        if isinstance(passes := question["where"](row, 0), int) and passes:
            for by_cohort, cohort in zip(levels, cohorts_of(row, job, question, lists), strict=False):
                if cohort is None:
                    continue
                its_rows = by_cohort.setdefault(cohort, [])
                its_rows.append(amounts(row, len(its_rows), job, question["select"]))
    kept = []
    for by_cohort in levels:
        counted = {cohort: [row for row in rows if any(row) or not row] for cohort, rows in by_cohort.items()}
        busiest = sorted((item for item in counted.items() if item[1]), key=lambda item: -len(item[1]))
        room = job.max_cohorts // len(levels)
        if question["sample"] is not None and room:
            kept += sampling.draw(job, busiest, coin)
            continue
        for cohort, its_rows in busiest[:room]:
            totals = [sum(row[i] for row in its_rows) for i in range(len(job.counters))]
            kept.append((cohort, list(map(min, totals, jobs.caps(job)[1:]))))
    return kept


def tag_offset(job):
    """What is added to a cohort in its cell, so that zero can mean an empty one."""
    return 0 if jobs.is_opaque(job) else 1


def widths(job):
    """The bits of each number in a cell."""
    return [jobs.cohorts(job).bit_length()] + [counter.cap.bit_length() for counter in job.counters]


def record_length(offered_jobs):
    return (sum(job.max_cohorts * sum(widths(job)) for job in offered_jobs) + 7) // 8


def record(offered_jobs, cells_of_each):
    bits = section = 0
    for job, its_cells in zip(offered_jobs, cells_of_each, strict=True):
        at, its_widths = section, widths(job)
        for cohort, counts in sorted(its_cells):
            for number, width in zip([cohort + tag_offset(job), *counts], its_widths, strict=True):
                bits, at = bits | number << at, at + width
        section += job.max_cohorts * sum(its_widths)
    return bits.to_bytes(record_length(offered_jobs), "little")
