"""What AP71's fix left: a count times a column that is never negative, in a sum over that column, has no "at least".
With `control`, the sum keeps that column. Run it with target/outside-venv/bin/python."""

import json
import sys

sys.dont_write_bytecode = True
from answers import IS_CONTROL, Cluster, main, phone, rows_of, sql

SELECT = "region, score, COUNT(*) AS n, COUNT(*) * score AS cost FROM warnings GROUP BY region, score"
BY, LABEL, TRUTH = ("score", 9, "n 6,000, cost 54,000") if IS_CONTROL else ("region", "PT", "n 12,000, cost 84,000")


def run(folder):
    with Cluster(folder) as cluster:
        cluster.create("job", sql(SELECT, "epsilon = 3, max_groups_contributed = 1"))
        start = 24 * cluster.day
        kinds = [phone({"region": "PT"}, warnings=[{"score": it}] * 6) for it in (5, 9)]
        cluster.upload(start + 12, kinds * 1000)
        cluster.release(start + 24, "job")
        print(cluster.tally("release", "sum", "job", "--by", BY).split("\n\ncounts")[0])
        print("Truly:", TRUTH)
        found = rows_of(json.loads(cluster.api(f"/api/jobs/job/sum?by={BY}")))[LABEL,]
        print(found["n"], found["cost"])
        assert found["n"]["at_least"]
        return not found["cost"]["at_least"]


main(run)
