"""Absent phones that share one cohort leave its row short, with no mark. With `control` they answer.

12,000 phones check in. 180 (1.5%) were installed today, so they send empty uploads, and all have the newest model.
So do 500 that answer.
"""

from rig import IS_CONTROL, Cluster, caveats, main, rows_of, show, sql, tables

JOB = sql("model_version, COUNT(*) AS phones FROM check_ins GROUP BY model_version", "epsilon = 0.7, days = 2")


def play(folder):
    with Cluster(folder) as cluster:
        cluster.create("models", JOB)
        size = cluster.schema_size("models")
        old, new = (tables({"model_version": it, "tier": "low", "region": "IN"}, size) for it in (3, 4))
        cluster.upload(cluster.slot(0, 12), [old] * 11_320 + [new] * 500 + [new if IS_CONTROL else {}] * 180)
        cluster.release(cluster.slot(1, 0))
        print(cluster.tally("release", "get", "models").split("\n\njob ")[0])
        report = cluster.json("release", "get", "models")
    count = rows_of(report)[4,]["phones"]
    print(f"680 phones with model 4 checked in. Got {show(count)}, with the caveats {caveats(report)}.")
    return count["high"] < 630 and not count["at_least"] and "partial" not in caveats(report)


main(play)
