"""What engineers and the operator change while nodes fail. Each is repeated until it is acknowledged."""

import json
import random
import time

from . import workload
from .cluster import DEADLINE_S, Stuck
from .engineer import Engineer


def create_job(site, describe):
    """`describe` gives the job, and is asked again only if the job's start has passed."""
    engineer, deadline, job = Engineer(site), time.monotonic() + DEADLINE_S, describe()
    while time.monotonic() < deadline:
        front = random.choice(engineer.fronts)
        status, body = engineer.call(front, "/api/jobs", json.dumps(job).encode(), site.token("engineer"))
        if status == 200:
            return site.record("created", job=json.loads(body)["summary"]["id"])
        if status == 409:
            job = describe()
        elif status not in (0, 503):
            raise Stuck(f"the job {job['name']} is refused: {body}")
        time.sleep(0.2)
    raise Stuck(f"the job {job['name']} is created")


def job(cluster):
    create_job(cluster.site, lambda: workload.late_job(cluster.site.clock.slot() + 2))


def retire(cluster):
    cluster.insist("job", "retire", "scores")


def timing(cluster):
    """At once, as far as that is possible, so that the change meets the faults. After a weighing, changes wait."""
    return [] if cluster.weights else ["--now"]


def add(cluster):
    cluster.insist("group", "add", *timing(cluster))


def add_lighter(cluster):
    cluster.insist("group", "add", "--weight", "30", *timing(cluster))


def serving(cluster):
    groups = json.loads(cluster.insist("group", "list", "--json"))
    return [group["id"] for group in groups if group["state"] in ("joining", "ready", "serving")]


def insist_on_weights(cluster, weights, *words):
    """Gives a command that should lead to these weights."""
    began, began_slot = time.monotonic(), cluster.site.clock.slot()
    cluster.insist(*words)
    cluster.weights, slot = weights, cluster.site.clock.slot()
    cluster.site.record("weighed", began=began, began_slot=began_slot, slot=slot, weights=list(weights.items()))


def weigh(cluster, weight_at=lambda place: 150 // (1 + place)):
    weights = {group: weight_at(place) for place, group in enumerate(serving(cluster))}
    insist_on_weights(cluster, weights, "group", "weigh", *(f"{group}={weight}" for group, weight in weights.items()))


def reweigh(cluster):
    """Other weights each time, and none of them the first."""
    weigh(cluster, lambda _: random.choice([*range(20, 50), *range(51, 256)]))


def drain(cluster):
    cluster.insist("group", "drain", "0", *timing(cluster))


def upgrade(cluster):
    build = cluster.site.folder / "next-aggregator"
    build.write_bytes(cluster.tally.with_name("tally-aggregator").read_bytes() + b"the next build")
    build.chmod(0o755)
    insist_on_weights(cluster, cluster.weights, "upgrade", build, "--commit", "next", *timing(cluster))


BY_NAME = {change.__name__: change for change in [job, retire, add, add_lighter, weigh, reweigh, drain, upgrade]}
