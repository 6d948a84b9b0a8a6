"""An unrelated column is added and a job is made. Phones with an old app then join, and the first job is short by
half with no "at least". With `control`, the schema stays."""

import sys

sys.dont_write_bytecode = True
from answers import IS_CONTROL, Cluster, main, sql
from apps import SCHEMA, SELECT, apps, grow, read


def run(folder):
    with Cluster(folder, SCHEMA) as cluster:
        cluster.create("job", sql(SELECT, "epsilon = 2, releases = '1d'"))
        (old, own, _), start = apps(cluster.schema_size()), 24 * cluster.day
        cluster.upload(start + 12, [own] * 18_000)
        if not IS_CONTROL:
            grow(cluster)
        cluster.create("later", sql("COUNT(*) AS n FROM warnings"))
        cluster.upload(start + 60, [own, old] * 18_000)
        cluster.release(start + 72, "coverage", "job")
        print(*cluster.tally("release", "get", "job", 3).split("\n\n")[1:3], sep="\n")
        count = read(cluster, "job", start + 48, start + 72, 36_000)
        return not count["at_least"] and count["high"] < 30_000


main(run)
