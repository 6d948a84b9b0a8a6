"""Half of the apps lack a column of the phone. A job on check_ins that reads it is short by half, with no "at least",
though a job on warnings has the mark. With `control`, no app is old."""

import sys

sys.dont_write_bytecode = True
from answers import IS_CONTROL, Cluster, main, sql
from apps import SCHEMA, apps, read


def run(folder):
    with Cluster(folder, SCHEMA) as cluster:
        for table in "check_ins", "warnings":
            select = f"platform, COUNT(*) AS n FROM {table} WHERE theme = 'chat' GROUP BY platform"
            cluster.create(table, sql(select, "epsilon = 2, releases = '1d'"))
        (old, own, _), start = apps(cluster.schema_size()), 24 * cluster.day
        cluster.upload(start + 12, [own, own if IS_CONTROL else old] * 4000)
        cluster.release(start + 24, "coverage", "check_ins", "warnings")
        _, count = (read(cluster, it, start, start + 24, 8000) for it in ("warnings", "check_ins"))
        return not count["at_least"] and count["high"] < 7000


main(run)
