"""Rules about what one phone told a job: what that cost it, and whether each event was told once."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from types import SimpleNamespace as Bag

APPS_JOBS = ("metered", "unmetered", "sampled", "per-phone")

Case = tuple[str, bool, str]
# A slot, and the cells that were sent for it: each cohort with its columns.
Section = tuple[int, list[tuple[object, list[int]]]]


def allowed_rho(epsilon: float, delta: float) -> float:
    """The most zCDP that gives (epsilon, delta / 2), by Canonne, Kamath and Steinke's corollary 13."""
    orders = (1 + 1.002**step / 100 for step in range(9000))
    return max((epsilon - math.log(1 - 1 / a) + math.log(a * delta / 2) / (a - 1)) / a for a in orders)


def cost(job: Bag, sections: list[Section]) -> float:
    """By how far these sections move each released number, and not by the meter's own bound on that."""
    total = 0.0
    for (start, end), terms in job.plan.items():
        shifts: Counter[tuple[object, int]] = Counter()
        for slot, cells in sections:
            for cohort, values in cells if start <= slot < end else []:
                shifts.update({(cohort, column): value for column, value in enumerate(values)})
        total += sum(shift**2 / (2 * terms.variances[column]) for (_, column), shift in shifts.items())
    return total


def fleet_cases(r: Bag) -> Iterator[Case]:
    for job in (job for job in r.jobs.values() if getattr(job, "is_metered", False)):
        rho, by_phone = allowed_rho(*job.budget), defaultdict(list)
        for u in r.uploads.values():
            if u.phone is not None and u.tries and job.id in u.jobs:
                by_phone[u.phone].append((u.slot, r.cells(u, job)))
        for phone, sections in by_phone.items():
            yield "phone-keeps-epsilon", cost(job, sections) <= rho, f"phone {phone} overspent on {job.name}"


def cell(line: str) -> tuple[object, list[int]]:
    """Reads a line of the SDK's history, such as `region PT: warnings 2, narrow 1`."""
    cohort, counts = line.split(": ")
    return cohort, [1, *(int(count.split()[-1]) for count in counts.split(", "))]


def app_cases(r: Bag, launches: list[Bag]) -> Iterator[Case]:
    """A device's uploads are priced together, whichever installation sealed them, and whether or not they counted."""
    tempted = set()
    for e in launches:
        yield "receipts-genuine", len(e.new) <= 1, f"device {e.device} sent {len(e.new)} new uploads in one launch"
    for job in (job for job in r.jobs.values() if launches and job.name in APPS_JOBS):
        rho = allowed_rho(job.budget.epsilon, job.budget.delta)
        for device in {e.device for e in launches}:
            uploads = [u for u in r.app_uploads if u.device == device and job.id in u.told]
            sections = [(u.slot, [cell(line) for line in u.told[job.id]]) for u in uploads]
            spent = cost(job, sections) / rho
            yield "epsilon-outlasts-reinstalls", spent <= 1, f"device {device} spent {spent:.2f} of {job.name}"
            if cost(job, [(slot, sections[0][1]) for slot, _ in sections]) > rho and uploads[-1].installation:
                tempted.add(job.name)
            if job.name != "metered" and len(days := {u.slot // 24 for u in uploads if u.installation}) > 1:
                told = {u.slot // 24 for u in uploads if u.installation and u.told[job.id]}
                yield "new-installations-answer", told >= days - {min(days)}, f"device {device} left out {job.name}"
            its = [e for e in launches if e.device == device]
            if job.name == "unmetered" and not any(e.installation or e.mishap == "opt-out" for e in its):
                counted = sum(cell(line)[1][1] for u in uploads if u.delivery == "saved" for line in u.told[job.id])
                seen = sum(e.warnings for e in its)
                yield "events-counted-once", counted == seen, f"device {device} saw {seen}, and {counted} counted"
    if launches:
        yield "run-finishes", len(tempted) == len(APPS_JOBS), f"a second budget could have shown only in {tempted}"
