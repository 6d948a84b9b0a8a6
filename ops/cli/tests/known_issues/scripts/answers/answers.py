"""Shared by the AN scripts: a real cluster on a test clock with phones from outside/."""

import contextlib
import json
import multiprocessing
import os
import random
import re
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "outside")
from harness.machines import Machine
from harness.site import Site
from phone import counting, sealing
from phone.endorsements import read_endorsers
from phone.phone import Phone
from phone.refusal import Refusal

TALLY = str(Path(os.environ.get("TALLY_BIN", "target/release")).absolute() / "tally")
IS_CONTROL = "control" in sys.argv[1:]
HOUR = 3600


def sql(body, options="epsilon = 1"):
    return f"SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}) {body}\n"


def main(shows_the_bug):
    """Exits 1 if the function returns true, 0 if it returns false, and 2 if it fails."""
    try:
        with tempfile.TemporaryDirectory() as folder:
            shown = shows_the_bug(Path(folder))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("THE BUG SHOWS" if shown else "right")
    sys.exit(1 if shown else 0)


def labels(row):
    return tuple(next(iter(it.values())) if isinstance(it, dict) else it for it in row["labels"])


def rows_of(report):
    """A release or a sum in JSON, as {labels: {column: {value, low, high, at_least}}}."""
    found = {}
    for row in report["rows"] + report.get("totals", []):
        cells = {it["name"]: count for it, count in zip(report["columns"], row["estimates"], strict=False)}
        for at, (it, number) in enumerate(zip(report.get("measures", []), row.get("measures", []), strict=False)):
            cells[it["name"]] = number and number | {"at_least": at in row.get("measures_at_least", [])}
        counts = [it["name"] for it in report["columns"][len(report["columns"]) > 1 :] if not it.get("is_part")]
        cells |= {f"{name}_per_1000": rate for name, rate in zip(counts, row.get("per_1000", []), strict=False)}
        found[labels(row)] = cells
    return found


def caveats(report):
    return [":".join(str(it[key]) for key in ("kind", "column") if key in it) for it in report.get("caveats", [])]


def free_ports(count):
    """A socket on the first of so many ports. No server uses that one, so holding it keeps other runs away."""
    for first in random.sample(range(26_000, 26_960, 40), 24):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            (guard := socket.socket()).bind(("127.0.0.1", first))
            for port in range(first + 1, first + count):
                held.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return guard
    raise RuntimeError("no free ports")


class Front:
    def __init__(self, site):
        self.connection = site.connect(site.addresses("fronts")[0], 30)

    def get(self, path):
        status, body = self.connection.ask(path)
        return body if status == 200 else None


WORK = None
HEAD = re.compile(rb"HTTP/1.1 (\d+).*?content-length: (\d+).*?\r\n\r\n", re.S | re.I)


def send_part(part):
    site, digest, verified, phones, parts = WORK
    records, is_drawn = {}, any('"sample"' in job.question for job in verified.jobs)

    def record(tables):
        """A phone whose rows are all alike draws nothing, so its copies have the same record."""
        if id(tables) not in records or is_drawn and any(row != rows[0] for rows in tables.values() for row in rows):
            cells = [
                counting.cells(job, tables, verified.lists) * (verified.slot in job.slots) for job in verified.jobs
            ]
            records[id(tables)] = counting.record(verified.jobs, cells)
        return records[id(tables)]

    def ask(lane, upload):
        lane.sendall(
            b"POST /v1/upload HTTP/1.1\r\nHost: front\r\nContent-Length: %d\r\n\r\n" % len(upload.body) + upload.body
        )

    def is_saved(lane, upload):
        answer = b""
        while not (head := HEAD.match(answer)) or len(answer) < head.end() + int(head[2]):
            more = lane.recv(4096)
            assert more, "the front hung up"
            answer += more
        assert head[1] != b"200" or upload.receipts[answer[head.end() :][:17]] == "saved"
        return head[1] == b"200"

    def connect():
        (https := Front(site).connection.https).connect()
        return https.sock

    mine, lanes = phones[part::parts], [connect() for _ in range(64)]
    for at in range(0, len(mine), len(lanes)):
        sent = []
        for lane, tables in zip(lanes, mine[at : at + len(lanes)], strict=False):
            sent.append((lane, sealing.seal(digest, verified.id, verified.key, verified.slot, record(tables))))
            ask(*sent[-1])
        for it in sent:
            deadline = time.monotonic() + 60
            while not is_saved(*it):
                assert time.monotonic() < deadline, "an upload was not saved"
                time.sleep(0.1)
                ask(*it)


class Cluster:
    """Eleven servers, each a process. `day` is the first on which a daily job runs."""

    def __init__(self, folder, schema=None):
        self.folder, self.site, self.machines = folder, Site(folder), []
        self.day = int(time.time()) // 86_400 + 1
        self.site.clock.set((24 * self.day - 4) * HOUR, speed=20)
        options = ["--test-clock", self.site.clock.path]
        if schema:
            (folder / "schema.toml").write_text(schema)
            options += ["--schema", folder / "schema.toml"]
        draft = [TALLY, "init", "--dir", folder / "draft", "--relay", "off", "--tokens", "off"]
        subprocess.run(draft, check=True, capture_output=True)
        self.guard = free_ports(30)
        first, topology = self.guard.getsockname()[1], (folder / "draft/admin/topology.toml").read_text()
        self.topology = re.sub(r"port = (\d+)", lambda it: f"port = {int(it[1]) - 7400 + first}", topology)
        (folder / "topology.toml").write_text(self.topology)
        self.tally("init", "--topology", folder / "topology.toml", *options)

    def __enter__(self):
        try:
            for described in tomllib.loads(self.topology)["machine"]:
                self.machines.append(Machine(TALLY, self.site.deployment, described))
                self.machines[-1].start()
            self.until("a build", lambda: not self.attempt("build", "publish", "--commit", "first").returncode)
            self.tally("model", "publish", "--version", "1", "models/1")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for machine in self.machines:
            machine.kill()

    def attempt(self, *words):
        command = [TALLY, *map(str, words)]
        variables = os.environ | {"TALLY_DIR": str(self.site.deployment)}
        return subprocess.run(command, capture_output=True, text=True, env=variables, timeout=200)

    def tally(self, *words):
        done = self.attempt(*words)
        assert not done.returncode, (words, done.stderr)
        return done.stdout

    def json(self, *words):
        return json.loads(self.tally(*words, "--json"))

    def api(self, path):
        status, body = Front(self.site).connection.ask(path, token=self.site.token("reader"))
        assert status == 200, (path, status, body)
        return body.decode()

    def until(self, what, condition):
        deadline = time.monotonic() + 120
        while not (found := condition()):
            assert time.monotonic() < deadline, f"waited in vain for {what}: {self.attempt('status').stdout}"
            time.sleep(0.2)
        return found

    def create(self, name, text):
        (self.folder / f"{name}.sql").write_text(text)
        return self.tally("job", "create", self.folder / f"{name}.sql")

    def go_to(self, slot):
        """Moves the clock on, under a day at a time, and returns the slot's offer as a phone has verified it."""
        phone = Phone(self.site.trust(), read_endorsers(self.site.endorsers()), {}, counting.NO_LIMITS, False, True)
        self.digest = phone.digest

        def offer():
            with contextlib.suppress(Refusal):
                verified = phone.refresh(Front(self.site), self.site.clock.now())
                return verified if verified.slot == self.site.clock.slot() and verified.key else None

        while True:
            step = min(slot, self.site.clock.slot() + 12)
            self.site.clock.set(max(step * HOUR + 420, self.site.clock.now() + 1), speed=20)
            verified = self.until("an offer", offer)
            if step == slot:
                self.site.clock.set(self.site.clock.now() + 1, speed=2)
                return verified

    def upload(self, slot, phones):
        """One upload for each phone, which is its rows by table. Every one must get the receipt `saved`."""
        global WORK
        verified, parts = self.go_to(slot), min(2, len(os.sched_getaffinity(0)))
        assert verified.slot == slot
        WORK = self.site, self.digest, verified, phones, parts
        with multiprocessing.get_context("fork").Pool(parts) as pool:
            pool.map(send_part, range(parts))

    def release(self, end, *jobs):
        """Lets the hours before the slot `end` close, and waits for the jobs' releases of them."""
        self.go_to(max(end + 2, self.site.clock.slot()))
        self.site.clock.set(self.site.clock.now() + 1, speed=20)

        def is_out(job):
            due = [it for it in json.loads(self.api(f"/api/jobs/{job}/releases")) if it["slots"]["end"] <= end]
            return all(it["standing"] not in ("open", "pending") for it in due)

        self.until("releases", lambda: all(map(is_out, jobs)))
        self.site.clock.set(self.site.clock.now() + 1, speed=2)

    def schema_size(self):
        return json.loads(json.loads(self.api("/api/jobs/coverage"))["job"]["notes"])["schema_size"]


def phone(columns, schema_size=0, hours=24, days=(1,), **events):
    """A phone's tables for one upload, which covers so many `hours` and carries the whole `days` so many days ago."""
    covered = {f"{kind}day_{ago}_covered": int(ago in days) for ago in range(1, 8) for kind in ("", "settled_")}
    seen = {"warnings_seen": 0} | {f"{table}_seen": len(rows) for table, rows in events.items()}
    tables = {"check_ins": [columns | covered | seen | {"hours_covered": hours, "schema_size": schema_size}]}
    for table, rows in events.items():
        tables[table] = [columns | row for row in rows]
        tables[table, "whole days"] = [row for row in tables[table] if "event_date" in row]
    return tables
