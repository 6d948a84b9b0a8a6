"""P2: what each phone has lost, from the records that it sealed. This uses nothing of the phone's meter.

A phone shifts each number of each release by what it added, and a shift of x costs x^2 / (2 * variance) in rho.
An upload that was sealed is taken to have counted.
"""

import math
from collections import Counter, namedtuple

from phone import jobs
from phone.messages import days_touched

from . import truth
from .record import grouped
from .rules import rule

# What a phone with the default limits promises of all jobs together.
DAYS, EPSILON, DELTA = 28, 4, 1e-9

# What one upload added to one cohort of one release.
Added = namedtuple("Added", "day window calibration cohort columns")


def additions(record, uploads, windows):
    for upload in uploads:
        for job, cells in truth.sections(record, upload):
            covering = windows.get((job, upload.slot), [])
            for cohort, columns in cells if covering else []:
                yield from (Added(upload.slot // 24, it, record.calibration(it), cohort, columns) for it in covering)


def shifts(added):
    """By release, cohort, column and that column's variance."""
    found = Counter()
    for each in added:
        for column, (count, variance) in enumerate(zip(each.columns, each.calibration.variances, strict=True)):
            found[each.window, each.cohort, column, variance] += count
    return found


def rho(added):
    return sum(shift**2 / (2 * variance) for (*_, variance), shift in shifts(added).items())


def lifted(each):
    """The chance that a cohort appears which only this phone lifted over the gate."""
    margin = max(0, each.calibration.threshold - (each.calibration.gate - 1 + days_touched(each.window.slots)))
    return math.exp(-(margin**2) / (2 * each.calibration.variances[0]))


def is_within(added, epsilon, delta):
    return rho(added) <= jobs.rho(epsilon, delta) * (1 + 1e-9) and sum(map(lifted, added)) <= delta / 2 * (1 + 1e-6)


def lives(record):
    """Each honest phone's first upload, and all that its uploads added to releases with noise."""
    noisy = (window for window in record.schedule if record.jobs[window.job].budget)
    pairs = grouped(((window, slot) for window in noisy for slot in window.slots), lambda it: (it[0].job, it[1]))
    windows = {place: [window for window, _ in its] for place, its in pairs.items()}
    honest = (it for it in record.uploads.values() if it.kind == "honest" and it.offer in record.logged)
    for uploads in grouped(honest, lambda upload: upload.phone).values():
        yield uploads[0], list(additions(record, uploads, windows))


@rule("P2")
def phones_keep_their_budgets(record):
    for upload, added in lives(record):
        for name, its in grouped(added, lambda each: each.window.job).items():
            job = record.jobs[name]
            yield is_within(its, job.budget.epsilon, job.budget.delta), f"{upload.phone} gave {job.name} {rho(its)}"
        for first in {each.day for each in added} if upload.has_limits else []:
            its = [each for each in added if first <= each.day < first + DAYS]
            yield is_within(its, EPSILON, DELTA), f"{upload.phone} lost {rho(its)} in the days from {first}"
