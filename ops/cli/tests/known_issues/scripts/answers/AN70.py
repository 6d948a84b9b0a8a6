"""A long job, on a day when every phone answers. Under 1% were new installations on the job's 28th day, and that
marks its counts and rates for good. With `control`, those answered too."""

import sys

sys.dont_write_bytecode = True
from answers import IS_CONTROL, Cluster, caveats, json, main, phone, rows_of, sql

SELECT = "region, COUNT(*) AS n FROM warnings GROUP BY region"


def run(folder):
    with Cluster(folder) as cluster:
        cluster.create("long", sql(SELECT, "epsilon = 2, days = 84, releases = '1d'"))
        cluster.create("renewing", sql(SELECT, "epsilon = 1, releases = '1d', renew = TRUE"))
        size, start = cluster.schema_size(), 24 * cluster.day
        warned, calm = (phone({"region": "BR", "platform": "ios"}, size, warnings=[{}] * it) for it in (1, 0))
        # On its first day an installation checks in and skips every job.
        cluster.upload(start + 27 * 24 + 12, [warned, calm] * 65_000 + [calm if IS_CONTROL else {}] * 1000)
        cluster.upload(start + 28 * 24 + 12, [warned, calm] * 25_000)
        cluster.upload(start + 29 * 24 + 12, [warned, calm] * 25_000)
        cluster.release(start + 30 * 24, "coverage", "long", "renewing")
        wrong = False
        for day in 27, 28, 29:
            for name in "long", "renewing":
                report = json.loads(
                    cluster.api(f"/api/jobs/{name}/releases/{start + 24 * day}/{start + 24 * day + 24}")
                )
                row = rows_of(report)["BR",]
                print(
                    f"day {day + 1}",
                    name,
                    row["n"],
                    row["n_per_1000"],
                    caveats(report),
                    report["can_answer"],
                    flush=True,
                )
                wrong |= day > 27 and "silent_phones" in caveats(report)
        print(cluster.tally("release", "get", "long", 30))
        return wrong


main(run)
