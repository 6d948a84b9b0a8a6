"""From warnings to a record (section 6)."""

import math
from dataclasses import dataclass

from . import jobs
from .messages import days_touched


@dataclass(frozen=True)
class Limits:
    needs_noise: bool = True
    epsilon: float = 8
    delta: float = 1e-8
    k: int = 50
    daily_rho: float = 0.25
    daily_delta: float = 1e-8


NO_LIMITS = Limits(False, math.inf, 1, 1, math.inf, math.inf)


def answered(offered_jobs, slot, limits):
    """For each job in turn, whether the phone answers it."""
    spent_rho = spent_delta = 0
    for job in offered_jobs:
        fits = slot in job.slots and job.k >= limits.k and bool(job.budget or not limits.needs_noise)
        if fits and job.budget:
            epsilon, delta, days = job.budget.epsilon, job.budget.delta, days_touched(job.slots)
            with_it = spent_rho + jobs.rho(epsilon, delta) / days, spent_delta + delta / days
            fits = epsilon <= limits.epsilon and delta <= limits.delta
            fits = fits and with_it[0] <= limits.daily_rho and with_it[1] <= limits.daily_delta
            if fits:
                spent_rho, spent_delta = with_it
        yield fits


def meets(row, conditions):
    return all(condition.column in row and passes(row[condition.column], *condition.test) for condition in conditions)


def passes(value, kind, terms):
    if kind == "between":
        return isinstance(value, int) and terms[0] <= value <= terms[1]
    return (value in terms) == (kind == "among")


def cohort_of(row, job, lists):
    cohort = 0
    for dimension in job.dimensions:
        (kind, domain), value = dimension.domain, row.get(dimension.column)
        if kind == "range":
            values = range(domain.first, domain.first + domain.count) if isinstance(value, int) else ()
        else:
            values = domain if kind == "names" else lists[domain.blob]
        if value not in values:
            return None
        cohort = cohort * jobs.domain_size(dimension.domain) + values.index(value)
    return cohort


def cells(job, columns, warnings, lists):
    """The job's cells, as (cohort, counts), most rows first. Each warning already has the phone's columns."""
    rows = warnings if job.rows.kind == "warnings" else [columns | {"warnings_seen": len(warnings)}]
    by_cohort = {}
    for row in rows:
        hits = [meets(row, counter.filter) for counter in job.counters]
        cohort = cohort_of(row, job, lists)
        if cohort is not None and meets(row, job.filter) and (any(hits) or not hits):
            by_cohort.setdefault(cohort, []).append(hits)
    kept = sorted(by_cohort.items(), key=lambda item: -len(item[1]))[: job.max_cohorts]
    return [
        (cohort, [min(counter.cap, sum(hits[i] for hits in its_rows)) for i, counter in enumerate(job.counters)])
        for cohort, its_rows in kept
    ]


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
            for number, width in zip([cohort + 1, *counts], its_widths, strict=True):
                bits, at = bits | number << at, at + width
        section += job.max_cohorts * sum(its_widths)
    return bits.to_bytes(record_length(offered_jobs), "little")
