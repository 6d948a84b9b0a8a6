"""CA11 again, with only three runs of unlike scans: if each plain scan is followed by an event of another table, no
two are neighbours.

Run from a checkout's root with target/outside-venv/bin/python. `control` records the same events, the downloads
after all the scans.
"""

from rig import IS_CONTROL, Cluster, main, sql

JOB = sql(
    "COUNTIF(step = 1) AS warned, COUNTIF(step = 2) AS flagged_again FROM STEPS(warnings, scans(flagged))",
    "epsilon = 1",
)


def scan(flagged):
    return ["scans", {"latency_ms": 10, "slower_ms": 0, "flagged": flagged}]


DOWNLOAD = ["downloads", {"bytes": 5}]


def play(folder):
    with Cluster(folder) as cluster:
        cluster.create("funnel", JOB)
        steps = [["install"], ["describe", {"model_version": 3, "tier": "low", "region": "IN"}]]
        steps += [scan(1), ["warnings", {"category": "payment"}], scan(1)]
        steps += [scan(0)] * 1200 + [DOWNLOAD] * 1200 if IS_CONTROL else [scan(0), DOWNLOAD] * 1200
        cluster.apps(cluster.slot(-1, 21), {"sdk": steps}, has_network=False)
        told = cluster.apps(cluster.slot(0, 12), {"sdk": [["check_in"]]})["sdk"]["funnel"]
    print("With no recording error, the SDK sent:", told)
    return told != ["warned 1, flagged_again 1"]


main(play)
