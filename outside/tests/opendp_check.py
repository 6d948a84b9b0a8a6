"""The meter's accounting against OpenDP's. `tools/check-accounting` installs that library and runs this."""

import math
from functools import cache

import opendp.prelude as dp
import pytest
from test_meter import CASES, LIMIT, LIVES, life, terms

from judge import loss
from phone.meter import PERIOD, UNIT, releases

dp.enable_features("contrib")


@cache
def opendp_rho(shift, variance):
    """What OpenDP says that a shift of one integer costs, under its own discrete Gaussian."""
    return dp.m.make_gaussian(dp.atom_domain(T="i64"), dp.absolute_distance(T="i64"), math.sqrt(variance)).map(shift)


def opendp_epsilon(rho, delta):
    noise = dp.m.make_gaussian(dp.atom_domain(T="i64"), dp.absolute_distance(T="i64"), math.sqrt(1 / (2 * rho)))
    return dp.c.make_zCDP_to_approxDP(noise).map(1).epsilon(delta)


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["about"])
def test_the_vectors_charges_are_what_opendp_says_that_they_cost(case):
    """A phone that repeats its cohorts and counts costs exactly its charges, and any other phone less."""
    sent, shifts = [step for step in case["steps"] if step["charge"]], {}
    for step in sent:
        for slots, variances in releases(terms(case["jobs"][step["job"]]), step["slot"]).items():
            for cohort, count in enumerate(step["counts"]):
                for column, added in enumerate([1, count]):
                    place = step["job"], slots, cohort, column, variances[column]
                    shifts[place] = shifts.get(place, 0) + added
    cost = sum(opendp_rho(shift, variance) for (*_, variance), shift in shifts.items())
    assert sum(step["charge"] for step in sent) / UNIT == pytest.approx(cost, rel=1e-6)


def test_opendp_agrees_that_the_limit_is_epsilon_4():
    assert 3.999 < opendp_epsilon(LIMIT, 1e-9 / 2) <= 4


def test_no_phone_passes_its_limit_by_opendp():
    worst = 0
    for record in map(life, LIVES):
        [(_, added)] = loss.lives(record)
        for first in {each.day for each in added}:
            shifts = loss.shifts(each for each in added if first <= each.day < first + PERIOD)
            worst = max(worst, sum(opendp_rho(shift, variance) for (*_, variance), shift in shifts.items()))
    print(f"the worst 28 days cost epsilon {opendp_epsilon(worst, 1e-9 / 2):.4f}")
    assert 3.9 < opendp_epsilon(worst, 1e-9 / 2) <= 4, "the operator takes some phone to its limit, and none beyond"
