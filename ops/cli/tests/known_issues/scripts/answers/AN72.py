"""Old apps join on a job's second day. Its six-hourly release of that day is short by half, and says that 100% have
the schema, even once that day's census is out. With `control`, they were there on the first day too."""

import sys

sys.dont_write_bytecode = True
from answers import IS_CONTROL, Cluster, main, sql
from apps import SCHEMA, SELECT, apps, read


def run(folder):
    with Cluster(folder, SCHEMA) as cluster:
        cluster.create("six", sql(SELECT, "epsilon = 2, releases = '6h'"))
        cluster.create("daily", sql(SELECT, "epsilon = 2, releases = '1d'"))
        (old, own, _), start = apps(cluster.schema_size()), 24 * cluster.day
        cluster.upload(start + 13, [own, old if IS_CONTROL else own] * 18_000)
        cluster.upload(start + 37, [own, old] * 18_000)
        cluster.release(start + 48, "coverage", "six", "daily")
        read(cluster, "daily", start + 24, start + 48, 36_000)
        count = read(cluster, "six", start + 36, start + 42, 36_000)
        return not count["at_least"] and count["high"] < 30_000


main(run)
