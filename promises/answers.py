"""Alerts, their webhook and a warehouse's copy, while the fronts and the receiver fail."""

import json
import random
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import changes
import play
import retries
from harness import engineer, workload
from harness.changes import create_job

# A front waits up to 30 s between tries, and up to 10 s for an answer.
DELIVERY_S = 60
BASELINE_DAYS = 4
SYNC = "release", "sync", "--format", "jsonl"
MOODS = ["refuses", "hangs up", "never answers"]


class Receiver(ThreadingHTTPServer):
    def __init__(self, site: Any) -> None:
        super().__init__(("127.0.0.1", 0), Call)
        self.site, self.mood = site, "accepts"
        self.accepted: list[tuple[str, dict[str, Any]]] = []


class Call(BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        alert, mood = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.server.mood
        self.server.site.record("alert", by=self.path, mood=mood, alert=alert)
        if mood == "accepts" and self.headers["Idempotency-Key"] == alert["id"]:
            self.server.accepted.append((self.path, alert))
        if mood in ("accepts", "refuses"):
            self.send_response_only(204 if mood == "accepts" else 503)
            self.end_headers()
        elif mood == "never answers":
            self.rfile.read()


def counts(alerts: list[dict[str, Any]]) -> set[tuple[str, int]]:
    return {(alert["labels"][0]["name"], alert["observed"]) for alert in alerts}


def pass_a_day(s: changes.Play) -> None:
    for _ in range(2):
        s.clock.jump(12)
        s.expect("time-stays-right", "time follows", lambda: s.witnessed_time() > s.clock.now() - play.HOUR, 30)
    s.releases("after a day", slot=s.clock.slot() - 1)


def outbreak(s: changes.Play, domain: str, size: int) -> None:
    for phone in (s.new_phone() for _ in range(size)):
        phone.warn({"site": workload.SITES[0], "score": 0, "bait": domain, "number": s.chance.getrandbits(40)})
        s.cluster.wait_until("a warned phone is saved", lambda phone=phone: s.check_in(phone) == "saved")


def cut_off_a_sync(s: changes.Play, folder: Path) -> None:
    before = len(files(folder))
    finish = s.attempt(*SYNC, folder)
    while s.commands[-1].poll() is None and len(files(folder)) < before + 3:
        s.hold(0.005)
    s.commands[-1].kill()
    s.say(f"a sync ends with {finish()[0]}, and leaves {len(files(folder))} files")


def files(folder: Path) -> list[Path]:
    return list(folder.rglob("*.jsonl"))


def copy_in(s: changes.Play, folder: Path) -> dict[Path, bytes]:
    s.expect("copies-are-whole", "a sync ends", lambda: not s.give(*SYNC, folder)[0], 30)
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def outbreaks(s: changes.Play) -> None:
    # The phones draw from the run's generator, so the faults have one of their own.
    chance, receiver, fronts = random.Random(s.schedule.seed), Receiver(s.site), s.all("front")
    reader, warehouse, planted = engineer.Engineer(s.site), s.site.folder / "warehouse", set[tuple[str, int]]()
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    for front in fronts:
        with open(front.folder / "front.toml", "a") as config:
            config.write(f'\n[webhook]\nurl = "http://127.0.0.1:{receiver.server_port}/{front.name}"\n')
    s.restart(*fronts)
    s.clock.set(s.clock.now(), speed=20)
    slots, baits = range(s.first_slot + 12, s.first_slot + s.days * 24), [{"column": "bait", "domain": "opaque"}]
    job = workload.job("baits", "warnings", slots, baits, [], {12: "1"}, k=3) | {"notes": json.dumps({"alerts": True})}
    create_job(s.site, job.copy)
    for _ in range(BASELINE_DAYS):
        pass_a_day(s)

    def is_told() -> bool:
        return all(counts([it for by, it in receiver.accepted if by == f"/{at.name}"]) == planted for at in fronts)

    def is_listed() -> bool:
        answers = [reader.call(front, "/api/alerts") for front in reader.fronts]
        return all(it.status == 200 and counts(json.loads(it.body)[0]["alerts"]) == planted for it in answers)

    for number, receiver.mood in enumerate(chance.sample(MOODS, len(MOODS))):
        s.clock.set(s.clock.now(), speed=1)
        s.well("before an outbreak")
        planted.add(new := (f"bait-{number}.example", chance.randint(6, 12)))
        outbreak(s, *new)
        outbreak(s, f"small-{number}.example", 5)
        pass_a_day(s)
        cut_off_a_sync(s, warehouse)
        s.hold(5)
        when = f"after {retries.harm(s, lambda: None)}, and a receiver that {receiver.mood}"
        s.kill(*fronts)
        chance.choice(fronts).empty_disk()
        receiver.mood = "accepts"
        s.start(*fronts)
        s.expect("alerts-arrive", f"each front has posted exactly {sorted(planted)} {when}", is_told, DELIVERY_S)
        s.expect("alerts-arrive", "each lists the same", is_listed, 10)
    s.expect("alerts-arrive", "each has one id", lambda: len({it["id"] for _, it in receiver.accepted}) == len(planted))
    s.status("once the receiver is back")
    pass_a_day(s)
    s.clock.set(s.clock.now(), speed=0)
    fresh = s.site.folder / "fresh"
    s.expect("copies-are-whole", "it equals a fresh copy", lambda: copy_in(s, warehouse) == copy_in(s, fresh) != {}, 20)
    s.clock.set(s.clock.now())


SCENARIOS = {
    f"outbreaks-{seed}": (outbreaks, {"start_hour": seed * 5 % 20, "days": 14, "length": 4}) for seed in range(1, 49)
}
