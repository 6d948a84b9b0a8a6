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


def add(cluster):
    cluster.insist("group", "add")


def add_lighter(cluster):
    cluster.insist("group", "add", "--weight", "30")


def weigh(cluster):
    groups = json.loads(cluster.insist("group", "list", "--json"))
    serving = [group["id"] for group in groups if group["state"] in ("joining", "serving")]
    cluster.insist("group", "weigh", *(f"{group}={150 // (1 + place)}" for place, group in enumerate(serving)))


def drain(cluster):
    cluster.insist("group", "drain", "0")


def upgrade(cluster):
    build = cluster.site.folder / "next-aggregator"
    build.write_bytes(cluster.tally.with_name("tally-aggregator").read_bytes() + b"the next build")
    build.chmod(0o755)
    cluster.insist("upgrade", build, "--commit", "next")


BY_NAME = {change.__name__: change for change in [job, retire, add, add_lighter, weigh, drain, upgrade]}
