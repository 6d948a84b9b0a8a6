"""Checking a job (section 5)."""

import math
from functools import lru_cache
from itertools import pairwise

from .messages import days_touched
from .refusal import require

FORGIVEN = 1 - 1e-9


@lru_cache
def rho(epsilon, delta):
    def at(log_of_alpha_less_one):
        alpha = 1 + math.exp(log_of_alpha_less_one)
        return (epsilon - math.log1p(-1 / alpha) + math.log(alpha * delta / 2) / (alpha - 1)) / alpha

    low, high = -20.0, 40.0
    for _ in range(200):
        third = (high - low) / 3
        low, high = (low + third, high) if at(low + third) < at(high - third) else (low, high - third)
    return at(low)


def domain_size(domain):
    return len(domain.value) if domain.kind == "names" else domain.value.count


def is_opaque(job):
    return [dimension.domain.kind for dimension in job.dimensions] == ["opaque"]


def cohorts(job):
    if is_opaque(job):
        return 2**256 - 1
    return math.prod(domain_size(dimension.domain) for dimension in job.dimensions)


def caps(job):
    return [1] + [counter.cap for counter in job.counters]


def ranges(job, kind):
    return [job.slots[first : first + kind.length] for first in range(0, len(job.slots), kind.length)]


def least_variances(job, share, m):
    spread = m * days_touched(job.slots) * job.max_cohorts * len(caps(job))
    return [spread * cap**2 / (2 * rho(job.budget.epsilon, job.budget.delta) * share) for cap in caps(job)]


def least_margin(job, share, variance):
    chances = 2 * days_touched(job.slots) * job.max_cohorts
    sampler_error = (1 + math.exp(min(job.budget.epsilon, 32))) * len(caps(job)) * 2**-112
    left = share * job.budget.delta / chances - sampler_error
    return math.sqrt(-2 * variance * math.log(left)) if left > 0 else math.inf


def check(job, trust):
    need(1 <= days_touched(job.slots) <= 400 and 1 <= job.k <= 2**32 and 1 <= job.max_cohorts <= 64, "D, k or L")
    need(len(job.counters) <= 16 and all(1 <= cap <= 65_535 for cap in caps(job)), "counters")
    need(distinct([d.column for d in job.dimensions] + [c.name for c in job.counters]), "a name is repeated")
    for kind, domain in (dimension.domain for dimension in job.dimensions):
        need(kind != "opaque" or is_opaque(job), "an opaque dimension must be the only one")
        need(kind != "names" or distinct(domain), "a domain repeats a name")
        need(kind != "range" or domain.first + domain.count <= 2**63, "a range overflows")
    need(is_opaque(job) or 1 <= cohorts(job) <= 2**63, "the number of cohorts")
    if job.budget:
        need(0 < job.budget.epsilon < math.inf and 0 < job.budget.delta < 1, "the budget")
        need(rho(job.budget.epsilon, job.budget.delta) > 0, "the budget affords nothing")
    else:
        need(trust.no_noise_jobs, "no noise")
    check_schedule(job)


def check_schedule(job):
    lengths, shares = [kind.length for kind in job.releases], [kind.share for kind in job.releases]
    need(1 <= len(lengths) <= 4 and all(a < b for a, b in pairwise([0, *lengths])), "the kinds of release")
    need(all(length % lengths[0] == 0 for length in [*lengths, len(job.slots)]), "the first length divides the rest")
    need(sum(shares) <= 1 and math.lcm(*(share.denominator for share in shares)) < 2**64, "the shares")
    for kind in job.releases:
        need(set(kind.calibrations) == set(map(days_touched, ranges(job, kind))), "a calibration for each m")
        for m, calibration in kind.calibrations.items():
            check_calibration(job, kind.share, m, calibration)


def check_calibration(job, share, m, calibration):
    variances, threshold = calibration.variances, calibration.threshold
    need(len(variances) == len(caps(job)) and calibration.gate == (job.k - 1) * m + 1, "the gate")
    if not job.budget:
        need(not any(variances) and threshold == calibration.gate, "noise without a budget")
        return
    need(all(1 <= variance <= 2**40 for variance in variances) and m <= 28, "no noise, or too long a release")
    need(threshold - job.k * m >= max(1, least_margin(job, share, variances[0]) * FORGIVEN), "too low a threshold")


def distinct(things):
    return len(set(things)) == len(things)


def need(condition, why):
    require(condition, "bad-job", why)
