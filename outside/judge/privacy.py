"""P2: budgets hold, answers repeat, and small cohorts are withheld."""

import json
import math
from collections import Counter
from itertools import pairwise

from phone import domains, jobs, sampling
from phone.messages import vacated_by
from phone.refusal import Refusal

from . import truth
from .record import Window, grouped, window_of
from .rules import rule

# The one job of the workload that chooses its own noise.
METERED_JOB = "in-sql"
# Each test of the noise allows this many standard errors. Honest noise fails one less than once in 10^8 runs.
STANDARD_ERRORS = 7
FEWEST_DRAWS = 400


def charges(record):
    return grouped(record.entries("release"), lambda entry: Window(entry.value.job.hex(), entry.value.slots))


@rule("P2")
def answers_repeat(record):
    for window, answers in record.answers.items():
        outcomes = {"served" if asked.status == 200 else asked.answer for asked in answers}
        bodies = {(asked.form, asked.answer) for asked in answers if asked.status == 200}
        if len(answers) > 1:
            yield len(outcomes) == 1 and len(bodies) == len(dict(bodies)), f"{window} got {outcomes}, {bodies}"


def cohort_of(row):
    return domains.key(row["labels"][0]["name"]) if row["cohort"] is None else row["cohort"]


@rule("P2")
def reports_match_the_numbers(record):
    reports = {window_of(a): a.answer for a in record.events["asked"] if a.form == "report" and a.status == 200}
    for window, release in record.releases.items():
        if window in reports:
            report = json.loads(record.bodies[reports[window]])
            rows = report["rows"] + report["totals"]
            shown = [(cohort_of(row), [estimate["value"] for estimate in row["estimates"]]) for row in rows]
            shown = sorted(shown) if report["totals"] else shown
            yield shown == release.rows, f"the report of {window} differs from its raw bytes"


@rule("P2")
def numbers_are_charged_once(record):
    charged = charges(record)
    for window, answers in record.answers.items():
        if window in record.releases:
            served = {asked.answer for asked in answers if asked.status == 200 and asked.form == "raw"}
            logged, release = [entry.value.numbers.hex() for entry in charged[window]], record.releases[window]
            is_own = Window(release.job.hex(), release.slots) == window
            is_only = len(logged) == 1
            yield is_own and served == set(logged[:1]) and is_only, f"{window} served {served}, and logged {logged}"


@rule("P2")
def budgets_hold(record):
    spent = Counter()
    for window, (first, *_) in charges(record).items():
        is_scheduled = window in record.schedule and record.schedule[window].share == first.value.share
        spent.update({(window.job, slot): first.value.share for slot in window.slots})
        yield is_scheduled and all(spent[window.job, slot] <= 1 for slot in window.slots), f"the charge for {window}"


@rule("P2")
def thresholds_afford_the_budget(record):
    for job in record.jobs.values():
        try:
            jobs.check(job, record.trust)
            yield True, job.name
        except Refusal as refusal:
            yield False, f"{job.name}: {refusal}"


@rule("P2")
def noise_affords_the_budget(record):
    """Every job has noise for the worst case, unless its SQL asked for less and so left the budget to the meters."""
    for job in record.jobs.values():
        for kind in job.releases if job.budget and job.name != METERED_JOB else []:
            for m, calibration in kind.calibrations.items():
                pairs = zip(calibration.variances, jobs.least_variances(job, kind.share, m), strict=True)
                # What each column spends, where an equal share of the budget is 1. A sampled job's shares differ.
                spent = [least * jobs.FORGIVEN / variance if variance else math.inf for variance, least in pairs]
                most = max(spent) if sampling.sample_of(job) is None else sum(spent) / len(spent)
                yield most <= 1, f"{job.name}, over {m} days"


@rule("P2")
def nothing_leaves_early(record):
    for asked in record.events["asked"]:
        if asked.status and asked.clock < (asked.end + 1) * 3600:
            yield asked.status != 200, f"{window_of(asked)} was served at {asked.clock}"


@rule("P2")
def slots_close_before_release(record):
    """These are the keys of every offer that names the job, whether or not a phone used them."""
    closed, charged, offers = {}, charges(record), [entry.value for entry in record.entries("offer")]
    for close in reversed(record.entries("close")):
        closed.update({(close.value.key, slot): close.index for slot in close.value.slots})
    for window in record.releases.keys() & charged.keys():
        naming = [offer for offer in offers if bytes.fromhex(window.job) in offer.jobs]
        keys = [(offer, key) for offer in naming for key in offer.keys if vacated_by(key) is None]
        for key, slot in {(key, s) for offer, key in keys for s in window.slots if s in offer.slots}:
            at = closed.get((record.logged[key.hex()].value.terms.public, slot), math.inf)
            yield at < charged[window][0].index, f"{window} was charged before the key {key.hex()} closed {slot}"


@rule("P2")
def small_cohorts_are_withheld(record):
    for window, release in record.releases.items():
        most, calibration, shown = truth.totals(record)[window].most, record.calibration(window), dict(release.rows)
        for cohort in most.keys() | shown.keys():
            if most[cohort][0] < calibration.gate or cohort in shown and shown[cohort][0] < calibration.threshold:
                yield cohort not in shown, f"{window} shows cohort {cohort}, of {most[cohort][0]} uploads"


def draws(record):
    """The noise in each counter whose truth is certain, in standard deviations. The threshold biases `uploads` only."""
    for window in sorted(record.releases, key=lambda window: (window.job, len(window.slots), window.slots.start)):
        (least, most), variances = truth.totals(record)[window], record.calibration(window).variances
        for cohort, values in record.releases[window].rows if record.jobs[window.job].budget else []:
            if least[cohort] == most[cohort]:
                columns = list(zip(values, least[cohort], variances, strict=False))[1:]
                yield [(value - true) / math.sqrt(variance) for value, true, variance in columns]


def averages(expected, spread, samples, what):
    if len(samples) >= FEWEST_DRAWS:
        mean = sum(samples) / len(samples)
        is_near = abs(mean - expected) <= STANDARD_ERRORS * spread / math.sqrt(len(samples))
        yield is_near, f"{what} is {mean:.3f} over {len(samples)} draws, and should be {expected}"


@rule("P2")
def noise_is_as_published(record):
    noise = [draw for row in draws(record) for draw in row]
    yield from averages(0, 1, noise, "the noise's mean")
    yield from averages(1, math.sqrt(2), [draw**2 for draw in noise], "its variance, over that published,")


@rule("P2")
def noise_is_fresh(record):
    rows = list(draws(record))
    beside = [a * b for row in rows for a, b in pairwise(row)]
    below = [a * b for row, next_row in pairwise(rows) for a, b in zip(row, next_row, strict=False)]
    yield from averages(0, 1, beside, "the correlation of neighbouring columns")
    yield from averages(0, 1, below, "the correlation of neighbouring rows")
