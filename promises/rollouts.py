"""Three rollouts while servers fail: one is taken back, one is stopped by its verdict, and one is promoted."""

import copy
import hashlib
import json
import secrets
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import apps
import changes
import play
import retries
import teams
from harness import engineer
from harness.owner import OwnedPhone
from phone import counting

DEVICES, PANEL = 24, 1000
SQL = """SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 0.95, days = 4, threshold = 50)
  COUNTIF(action = 'trusted') / COUNT(*) AS overruled FROM warnings"""
Play = teams.ThoroughPlay


class Device(apps.Device):
    runs_models = True


class Member(OwnedPhone):
    """It joins rollouts as section 11 of the protocol says, and overrules every warning of a candidate."""

    def __init__(self, s: changes.Play, shelf: Any) -> None:
        super().__init__(s.site, shelf.trust, shelf, s.chance)
        self.seed, self.has_joined = secrets.token_bytes(32), False

    def afforded(self, verified: Any, cells: list[Any]) -> list[Any]:
        cells = list(super().afforded(verified, cells))
        asked = {at: json.loads(job.question) for at, job in enumerate(verified.jobs) if verified.slot in job.slots}
        asked = {at: question for at, question in asked.items() if "rollout" in question}
        for stage in [it["rollout"] for it in asked.values() if "percent" in it["rollout"]]:
            drawn = hashlib.sha256(b"tally arm v1\n" + self.seed + bytes.fromhex(stage["candidate"])).digest()
            is_candidate = int.from_bytes(drawn[:8], "little") % 100 < stage["percent"]
            warning = self.columns | {"action": "trusted" if is_candidate else "blocked"}
            tables = {"check_ins": [self.columns], "warnings": [warning] * self.has_joined}
            for at, question in asked.items():
                plain = copy.copy(verified.jobs[at])
                plain.question = json.dumps({k: v for k, v in question.items() if k not in ("rollout", "attach")})
                cells[at] = [(int(is_candidate), it) for _, it in counting.cells(plain, tables, verified.lists)]
            self.has_joined = True
        return cells


class Trial:
    def __init__(self, s: changes.Play, pool: ThreadPoolExecutor) -> None:
        self.s, self.pool, self.asker = s, pool, engineer.Engineer(s.site)
        self.devices = [Device(s, number, "none") for number in range(DEVICES)]
        self.files = {1: sorted(hashlib.sha256(it.read_bytes()).hexdigest() for it in Path("models/1").iterdir())}
        self.fetched: list[set[str]] = [set() for _ in self.devices]

    def publish(self, version: int) -> None:
        (path := self.s.site.folder / "weights").write_bytes(weights := secrets.token_bytes(300_000))
        self.s.cluster.insist("model", "publish", path, "--version", str(version), "--candidate")
        self.files[version] = [hashlib.sha256(weights).hexdigest()]

    def race(self, path: str, body: dict[str, object], wanted: object = 200) -> None:
        """Gives one request to both fronts at once, amid a fault, and again until each has a final answer."""
        s, heard = self.s, {}

        def ask(front: str) -> None:
            status, said = self.asker.call(front, path, json.dumps(body).encode(), s.site.token("engineer"))
            s.site.record("submitted", by=front, path=path, status=status, answer=str(said[:400]))
            if status not in (0, 503):
                heard[front] = status if status == 200 else json.loads(said)["code"]

        def both() -> bool:
            list(self.pool.map(ask, set(self.asker.fronts) - heard.keys()))
            return len(heard) == len(self.asker.fronts)

        for machine in s.all("aggregator") + s.all("ledger"):
            machine.back_up()
        when = f"after {retries.harm(s, both)}"
        s.expect("api-repeats", f"both fronts answer {path} {when}", both, 40)
        s.expect("api-repeats", f"they say {wanted} {[*heard.values()]}", lambda: set(heard.values()) == {wanted})
        s.well(when)

    def start(self, name: str, version: int) -> None:
        self.publish(version)
        self.race("/api/rollouts", {"name": name, "sql": SQL, "model": version, "percent": 50})

    def is_shown(self, name: str, state: str, verdict: str, percents: list[int], fronts: list[str]) -> bool:
        answers = {self.asker.call(front, f"/api/rollouts/{name}") for front in fronts}
        self.s.site.record("rollout", answers=[str(it) for it in answers])
        (status, body), *others = answers
        it = json.loads(body) if status == 200 and not others else None
        return bool(
            it and (it["state"], it["verdict"], [x["percent"] for x in it["stages"]]) == (state, verdict, percents)
        )

    def shows(self, name: str, state: str, verdict: str, *percents: int, fronts: list[str] | None = None) -> None:
        what, asked = f"fronts agree that `{name}` is {state} and {verdict}, at {percents}", fronts or self.asker.fronts
        self.s.expect("one-verdict", what, lambda: self.is_shown(name, state, verdict, [*percents], asked), 60)

    def next_day(self) -> None:
        """A relay keeps each offer for a minute, so the clock first stops short of the hour of the check-ins."""
        hour = (self.s.clock.slot() // 24 + 1) * 24 + self.s.chance.randrange(2, 6)
        for at in hour * play.HOUR - 300, hour * play.HOUR:
            self.s.clock.set(at, speed=5)
            self.s.expect("time-stays-right", "time follows", lambda due=at: self.s.witnessed_time() >= due, 30)
            self.s.saves("on the next day")

    def live(self, versions: set[int], panel: list[Member] | None = None) -> list[int]:
        """Everyone checks in amid a fault. The devices must run just these versions, and this gives that of each."""
        s = self.s
        launches = [self.pool.submit(device.launch, warnings=0) for device in self.devices]
        check_ins = [self.pool.submit(s.check_in, member, 200) for member in panel or []]
        done, undo = changes.strike(s, None)
        s.hold(4)
        undo()
        s.cluster.wait_until("everyone has checked in", lambda: all(it.done() for it in [*launches, *check_ins]))
        s.well(f"after {done}")
        said = [it.result() for it in launches]
        codes = {it["code"] for it in said} | {it.result() for it in check_ins}
        s.expect("sdk-saves", f"every check-in is saved {codes}", lambda: codes == {"saved"})
        models = [it[when] for it in said for when in ("checked_in", "updated") if it[when]]
        are_logged = all(it["files"] == self.files.get(it["version"]) for it in models)
        s.expect("models-logged", f"{len(models)} loads give the published files", lambda: are_logged)
        # A check-in alone downloads nothing, so a phone may stay on the offered model, but never on a withdrawn one.
        kept = {it["checked_in"]["version"] for it in said if it["checked_in"]}
        s.expect("candidates-end", f"after their check-ins they run {kept}", lambda: kept <= versions | {1})
        running = [it["updated"]["version"] if it["updated"] else 0 for it in said]
        s.expect("candidates-end", f"the devices run {versions} {running}", lambda: set(running) == versions)
        for blobs, it in zip(self.fetched, said, strict=True):
            blobs.update(it["blobs"])
        are_alike = all(it == self.fetched[0] for it in self.fetched)
        s.expect("arms-look-alike", f"each has asked for the same {len(self.fetched[0])} blobs", lambda: are_alike)
        return running


def rollouts(s: changes.Play) -> None:
    subprocess.run(["tools/build-sdk"], check=True)
    s.clock.set(s.clock.now(), speed=5)
    with ThreadPoolExecutor(DEVICES + 8) as pool:
        trial = Trial(s, pool)
        trial.start("first", 2)
        trial.shows("first", "scheduled", "undecided", 50)
        trial.live({1})
        trial.next_day()
        before = trial.live({1, 2})
        trial.race("/api/rollouts/first/stages", {"percent": 60})
        trial.race("/api/rollouts/first/promote", {}, "not_better")
        trial.next_day()
        after = trial.live({1, 2})
        s.expect("stages-nest", "no device lost the candidate", lambda: all(map(int.__le__, before, after)))
        trial.race("/api/rollouts/first/back", {})
        trial.shows("first", "rolled_back", "undecided", 50, 60)
        trial.next_day()
        trial.live({1})

        trial.start("second", 3)
        shelf = s.new_phone().shelf
        panel = [Member(s, shelf) for _ in range(PANEL)]
        for _ in range(2):
            trial.next_day()
            trial.live({1, 3}, panel)
        trial.shows("second", "running", "undecided", 50)
        # One front alone must stop it, and the other must then agree.
        away = s.chance.randrange(2)
        s.kill(front := s.all("front")[away])
        trial.next_day()
        trial.shows("second", "rolled_back", "worse", 50, fronts=[trial.asker.fronts[1 - away]])
        s.start(front)
        s.well("with both fronts")
        trial.shows("second", "rolled_back", "worse", 50)
        trial.next_day()
        trial.live({1})

        trial.start("third", 4)
        trial.next_day()
        trial.live({1, 4})
        trial.race("/api/rollouts/third/promote", {"force": True})
        trial.shows("third", "promoted", "undecided", 50)
        trial.next_day()
        trial.live({4})
    s.clock.set(s.clock.now())


SCENARIOS = {f"rollouts-{n}": (rollouts, {"start_hour": n % 12, "days": 12, "length": 4}) for n in range(1, 49)}
