"""A cohort made mostly of phones with SDK 0.1 is short, with no mark, once they are under 1% of the fleet. With
`control`, none has it.
"""

import sys

sys.dont_write_bytecode = True
from answers import IS_CONTROL, Cluster, caveats, main, phone, rows_of, sql

FLEET, IN_KENYA = 150_000, 1400
# These skip the job and `coverage`, so their sections are empty.
OLD = 0 if IS_CONTROL else 900


def run(folder):
    with Cluster(folder) as cluster:
        cluster.create("warnings", sql("region, COUNT(*) AS warnings FROM warnings GROUP BY region", "epsilon = 3"))
        size, start = cluster.schema_size(), 24 * cluster.day
        others = [phone({"region": "IN"}, size, warnings=[{}])] * 30_000 + [phone({"region": "IN"}, size)] * (
            FLEET - 30_000 - IN_KENYA
        )
        cluster.upload(
            start + 12, others + [{}] * OLD + [phone({"region": "KE"}, size, warnings=[{}] * 2)] * (IN_KENYA - OLD)
        )
        cluster.release(start + 24, "warnings", "coverage")
        print(cluster.tally("release", "get", "warnings").split("\n\njob ")[0])
        report = cluster.json("release", "get", "warnings")
        found = rows_of(report)["KE",]["warnings"]
        print(f"KE: true {2 * IN_KENYA}, found {found}, caveats {caveats(report)}")
        return not found.get("at_least") and found["high"] < 0.8 * 2 * IN_KENYA


main(run)
