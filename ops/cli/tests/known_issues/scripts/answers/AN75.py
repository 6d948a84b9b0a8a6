"""Apps gain an unrelated column, and the first job for it is made once they have. No app is old, yet a running job
says "at least" on the days after. With `control`, that job is made before the apps have the column."""

import sys

sys.dont_write_bytecode = True
from answers import IS_CONTROL, Cluster, main, sql
from apps import SCHEMA, SELECT, apps, grow, read


def run(folder):
    with Cluster(folder, SCHEMA) as cluster:
        cluster.create("job", sql(SELECT, "epsilon = 2, releases = '1d'"))
        (_, own, newer), start = apps(cluster.schema_size()), 24 * cluster.day
        cluster.upload(start + 12, [own] * 18_000)
        grow(cluster)
        for is_now in IS_CONTROL, not IS_CONTROL:
            if is_now:
                cluster.create("later", sql("COUNT(*) AS n FROM warnings WHERE unrelated = 'chat'"))
            if cluster.site.clock.slot() < start + 36:
                cluster.upload(start + 36, [newer] * 18_000)
        cluster.upload(start + 84, [newer] * 50_000)
        cluster.release(start + 96, "coverage", "job")
        return read(cluster, "job", start + 72, start + 96, 50_000)["at_least"]


main(run)
