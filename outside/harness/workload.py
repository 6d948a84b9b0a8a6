"""The jobs that are asked, and the phones that answer them."""

import json
import math
from fractions import Fraction
from types import SimpleNamespace

from phone import jobs
from phone.messages import days_touched

DAYS = 8
ACTIONS = ["none", "trusted", "blocked", "reported"]
# Enough names that a front turns them into a blob.
SITES = [f"site-{number}.example" for number in range(3000)]

# Some phones count this, sixteen bits to a counter. It must be seen nowhere outside an aggregator.
SECRET = bytes.fromhex("9c41e7b25d08f36aa17cc4e9305b8fd2")

# A phone can afford to tell it of one warning, once. So its meter holds back any other answer.
SQL = """SELECT WITH DIFFERENTIAL_PRIVACY
  OPTIONS (epsilon = 1.48, delta = 1e-10, noise = 5, threshold = 50, days = 4,
           releases = '2h, 6h', start = 'next hour')
  platform, COUNT(*, contribution_bounds_per_group => (0, 2), noise => 15) AS warnings
FROM warnings GROUP BY platform
"""


def columns(chance):
    return {"platform": chance.choice(["android", "android", "ios"]), "shard": chance.randrange(6)}


def warnings(chance):
    count = 0 if chance.random() < 0.4 else min(60, int(chance.paretovariate(0.9)))
    return [
        {
            "action": chance.choice(ACTIONS),
            "site": SITES[int(chance.paretovariate(0.5)) % len(SITES)],
            "score": chance.randint(-4, 9),
        }
        for _ in range(count)
    ]


def first_jobs(start):
    """`census` makes each upload a cohort of its own, so its releases say which uploads counted, and how often."""
    slots = range(start, start + DAYS * 24)
    by_score = [counter(f"score {n}", 1 + n % 3, {"between": [{"column": "score"}, n - 4, n]}) for n in range(12)]
    by_action = [counter("all", 5), counter("acted", 2, {"not": {"in": [{"column": "action"}, [{"name": "none"}]]}})]
    return [
        job("wide", "check_ins", slots, [], [counter(f"part {n}", 65_535) for n in range(8)], {3: "1"}),
        job("census", "check_ins", slots, [numbers("serial", 0, 1 << 40)], [], {1: "1/2", 8: "1/2"}),
        job("sites", "warnings", slots, [names("site", SITES)], by_action, {2: "1/3", 24: "2/3"}, cohorts=3, k=4),
        job("scores", "warnings", slots, [numbers("score", -3, 12), names("action", ACTIONS)], [], {1: "1"}, 5, k=6),
        job("noisy", "warnings", slots, [numbers("shard", 0, 6)], by_score, {1: "1/2", 4: "1/2"}, k=3, epsilon=900),
        job("domains", "warnings", slots, [{"column": "site", "domain": "opaque"}], [], {2: "1"}, cohorts=2, k=3),
        job("dated", "links_scanned", slots, [numbers("event_date", 1, 7)], [], {2: "1"}, 2, k=3, epsilon=900)
        | {"question": json.dumps({"from": "links_scanned", "whole_days": True})},
    ]


def late_job(start):
    """Created while nodes fail."""
    return job("late", "check_ins", range(start, start + DAYS * 24), [numbers("shard", 0, 6)], [], {1: "1"})


def job(name, rows, slots, dimensions, counters, releases, cohorts=1, k=1, epsilon=None):
    question = json.dumps({"from": rows, "select": {each["name"]: each["adds"] for each in counters}})
    counters = [{"name": each["name"], "cap": each["cap"]} for each in counters]
    described = dict(
        name=name, question=question, notes="", dimensions=dimensions, counters=counters, max_cohorts=cohorts, k=k
    )
    budget = epsilon and {"epsilon": epsilon, "delta": 1e-3}
    terms = SimpleNamespace(slots=slots, max_cohorts=cohorts, k=k, budget=budget and SimpleNamespace(**budget))
    terms.counters = [SimpleNamespace(**each) for each in counters]
    kinds = []
    for length, share in releases.items():
        touched = set(map(days_touched, jobs.ranges(terms, SimpleNamespace(length=length))))
        calibrations = {m: calibration(terms, Fraction(share), m) for m in touched}
        kinds.append({"length": length, "share": share, "calibrations": calibrations})
    return described | {"slots": {"start": slots.start, "end": slots.stop}, "budget": budget, "releases": kinds}


def calibration(terms, share, m):
    gate = (terms.k - 1) * m + 1
    if not terms.budget:
        return {"variances": [0] * len(jobs.caps(terms)), "gate": gate, "threshold": gate}
    variances = [math.ceil(least) for least in jobs.least_variances(terms, share, m)]
    margin = math.ceil(jobs.least_margin(terms, share, variances[0]))
    return {"variances": variances, "gate": gate, "threshold": terms.k * m + margin}


def numbers(column, first, count):
    return {"column": column, "domain": {"range": {"first": first, "count": count}}}


def names(column, values):
    return {"column": column, "domain": {"names": values}}


def counter(name, cap, adds=None):
    return {"name": name, "adds": adds or {"value": {"integer": 1}}, "cap": cap}
