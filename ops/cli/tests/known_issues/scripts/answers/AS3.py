"""A phone that skips a day's check-in counts once for its two days: in rates per phone, `active_phone_days` and
daily actives.

Every phone records one scan a day for two days. Half are slow (900 ms) and check in every second day. The others are
fast
(100 ms) and check in daily. With `control` all check in daily. Two phones use the SDK as it ships, and 12,000 are
from outside/.
"""

from rig import IS_CONTROL, Cluster, caveats, main, rows_of, show, sql, tables

EACH, DAYS = 6000, 2
OPTIONS = "epsilon = 0.7, days = 3"
JOBS = {
    "slow": sql("COUNTIF(latency_ms > 500) / COUNT(*) AS slow FROM scans", f"{OPTIONS}, per = 'phone'"),
    "actives": sql("COUNT(DISTINCT phone) AS actives FROM scans", OPTIONS),
}


def columns(tier):
    return {"model_version": 3, "tier": tier, "region": "IN"}


def scan(tier):
    return {"latency_ms": 900 if tier == "low" else 100, "slower_ms": 0, "flagged": 0}


def play(folder):
    gaps = {"low": 1 if IS_CONTROL else 2, "high": 1}
    with Cluster(folder) as cluster:
        for name, text in JOBS.items():
            cluster.create(name, text)
        size = cluster.schema_size()
        cluster.apps(
            cluster.slot(-1, 21), {it: [["install"], ["describe", columns(it)]] for it in gaps}, has_network=False
        )
        for day in range(DAYS):
            cluster.apps(cluster.slot(day - 1, 22), {it: [["scans", scan(it)]] for it in gaps}, has_network=False)
            due = [tier for tier, gap in gaps.items() if (day + 1) % gap == 0]
            for tier, told in cluster.apps(cluster.slot(day, 12), {it: [["check_in"]] for it in due}).items():
                print(f"Day {day}: for {gaps[tier]} day(s), the SDK sent", {name: told[name] for name in JOBS})
            for tier in due:
                gap = gaps[tier]
                phone = tables(columns(tier), size, 24 * gap, range(1, gap + 1), scans=[scan(tier)] * gap)
                cluster.upload(cluster.slot(day, 12), [phone | {"(steps)": [columns(tier) | {"step": 1}]}] * EACH)
        cluster.release(cluster.slot(DAYS, 0))
        sums = {}
        for name in JOBS:
            print(cluster.tally("release", "sum", name, "--hours", 24).split("\n\njob ")[0], "\n")
            sums[name] = cluster.json("release", "sum", name, "--hours", 24)
        print(cluster.tally("release", "get", "actives").split("\n\njob ")[0], "\n")
    slow, actives = rows_of(sums["slow"])[()], rows_of(sums["actives"])[()]
    true = 2 * (EACH + 1) * DAYS
    print(f"Every scan was in a saved upload. The caveats are {caveats(sums['slow'])} and {caveats(sums['actives'])}.")
    print(f"slow: true 0.5, got {show(slow['slow'])}")
    print(f"active_phone_days: true {true}, got {show(slow['active_phone_days'])}")
    print(f"the days' actives: true {true}, got {show(actives['actives'])}")
    print(f"actives per 1,000 phone-days: true 1000, got {[show(it) for it in actives['(rates)']]}")
    return slow["slow"]["high"] < 0.45


main(play)
