"""A job with a lead-in is amended and paused while servers fail, and another team tries to read it throughout."""

import json
import math
import threading
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from typing import Any

import changes
import check
import play
import retries
from harness import auditor, engineer
from phone.jobs import ranges
from phone.messages import decode_entry, entry_id

DELTA = 5e-12
SQL = f"""SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = {{}}, delta = {DELTA}, readers = 'judges', {{}})
  platform, COUNT(*) AS uploads FROM check_ins GROUP BY platform"""
# Each version of the job has its own epsilon, and its own number of days.
FIRST, AMENDMENTS = (1.0, 6), [(1.1, 7), (1.2, 8)]


class ThoroughPlay(changes.Play):
    def collect(self, once_released: object = None) -> None:
        super().collect(self.ask_for_the_unlisted)

    def ask_for_the_unlisted(self) -> None:
        """Fronts list no lead-in as a job, and no release of an amended job. The judge wants an answer for each."""
        asker = engineer.Engineer(self.site)
        front, now = asker.fronts[0], self.clock.slot()
        self.cluster.wait_until("the log is read", auditor.Auditor(self.site, front).read_log)
        for name, job in self.logged_jobs().items():
            for slots in (it for kind in job.releases for it in ranges(job, kind) if it.stop < now):
                ask = partial(asker.ask, front, (name, slots.start, slots.stop))
                self.cluster.wait_until(f"{job.name} has a final answer for {slots}", ask)

    def logged_jobs(self) -> dict[str, Any]:
        lines = (it for path in (self.site.folder / "record").iterdir() for it in path.read_text().splitlines())
        entries = {bytes.fromhex(it) for line in lines if '"entries"' in line for it in json.loads(line)["entries"]}
        decoded = {entry_id(it).hex(): decode_entry(it) for it in entries if not it.startswith(b"tally segments\n")}
        return {name: it for name, (kind, it) in decoded.items() if kind == "job"}


class Play(ThoroughPlay):
    def search(self) -> None:
        super().search()
        for rule, held, what in logged_cases(self):
            self.site.record("expected", rule=rule, held=held, what=what)
            self.say(f"{'ok    ' if held else 'BROKEN'} {what}")


def gaussian_delta(mu: float, epsilon: float) -> float:
    below, above = (math.erfc((epsilon / mu + shift) / math.sqrt(2)) / 2 for shift in (-mu / 2, mu / 2))
    return below - math.exp(epsilon) * above


def daily_loss(job: Any) -> float:
    """The square of one upload's sensitivity, in standard deviations of the logged noise."""
    caps = [1, *(it.cap for it in job.counters)]
    least_noise = (min(kind.calibrations.values(), key=lambda it: it.variances).variances for kind in job.releases)
    return float(job.max_cohorts * sum(cap**2 / it for each in least_noise for cap, it in zip(caps, each, strict=True)))


def logged_cases(s: Play) -> list[tuple[str, bool, str]]:
    """What the log says of the job, and what phones sealed for it."""
    convert, events = check.read(s.site.folder)
    r, logged = convert(events), s.logged_jobs()
    ours = {name: job for name, job in logged.items() if job.name == "ours"}
    ids = set(ours)
    urgent = {name for name, job in r.jobs.items() if job.name == "urgent"}
    asked: dict[int, set[str]] = defaultdict(set)
    for upload in r.uploads.values():
        asked[upload.slot] |= {it for it in upload.jobs if upload.slot in logged[it].slots}
    paused = {slot // 24 for name in urgent for slot in logged[name].slots}
    # A lead-in pauses the rest of the day on which it is created. Nothing can take back what phones had sent by then.
    created_at = min(e["at"] for e in events if e.get("status") == 200 and "pauses" in e.get("sql", ""))
    created = max(e["slot"] for e in events if e["event"] == "sealed" and e["at"] < created_at)
    spared = [slot for slot, jobs in asked.items() if jobs & ids and slot // 24 in paused and slot > created]
    # In that hour, an offer may name the job only if it was logged before the pause, and phones soon get no such offer.
    (shown_at,) = (e["at"] for e in events if e["event"] == "pause-shown")
    later = {e["serial"] for e in events if e["event"] == "sealed" and e["at"] > shown_at}
    logged_at = max(r.places[name] for name in urgent)
    for it in r.uploads.values():
        is_late = it.serial in later or r.places.get(it.offer, math.inf) > logged_at or urgent & set(it.jobs)
        spared += [it.slot] * bool(is_late and it.slot // 24 in paused and ids & set(it.jobs))
    days = {slot // 24 for slot, jobs in asked.items() if jobs & ids}
    counted = Counter(
        slot
        for (job, start, end), charges in r.charges.items()
        for slot in range(start, end)
        if charges and job in ids and job in asked[slot]
    )
    missed = [it for it, jobs in asked.items() if jobs & ids and it < r.last // 24 * 24 - 24 and not counted[it]]
    served = {key[0] for key, said in r.answers.items() if key[0] in ids and any(it.said in r.rows for it in said)}
    cases = [
        ("one-job-an-hour", all(len(it & ids) <= 1 for it in asked.values()), "no hour has two jobs of one name"),
        ("one-job-an-hour", set(counted.values()) == {1}, f"{len(counted)} hours are each in one release"),
        ("amendments-take-over", not missed, f"every hour that was asked is released {missed}"),
        ("amendments-take-over", len(served) >= 3, "lead-in, job and amendment were all served"),
        ("pauses-end", bool(paused) and not spared, f"it is not asked on the paused days {paused}"),
        ("pauses-end", any(jobs & urgent for jobs in asked.values()), "the pausing job is asked"),
        ("pauses-end", days | paused == set(range(min(days), max(paused) + 2)) | days, f"and is on all others {days}"),
    ]
    (lead_in,) = (job for job in ours.values() if len(job.slots) <= 24)
    for epsilon, length in [FIRST, *AMENDMENTS]:
        for job in (it for it in ours.values() if len(it.slots) == length * 24):
            loss = length * daily_loss(job) + daily_loss(lead_in) * ((epsilon, length) == FIRST)
            delta = gaussian_delta(math.sqrt(loss), epsilon)
            cases.append(("budget-holds", delta <= DELTA, f"its noise gives epsilon {epsilon} at delta {delta:.2g}"))
    return cases


def pass_hours(s: Play, hours: int) -> None:
    s.clock.jump(hours)
    s.expect("time-stays-right", "time follows", lambda: s.witnessed_time() > s.clock.now() - play.HOUR / 2, 30)
    s.saves(f"{hours} hours later")


def teams(s: Play) -> None:
    asker, tokens, stopping = engineer.Engineer(s.site), {}, threading.Event()
    for team, quota in {"owners": "45", "others": "20", "judges": "0"}.items():
        s.cluster.insist("team", "set", team, "--quota", quota)
        tokens[team] = s.cluster.insist("token", "create", team, "--role", "engineer", "--team", team).strip()
    # The run ends by reading every release with this token.
    (s.site.deployment / "admin/reader.token").write_text(tokens["judges"])
    heard: Counter[int] = Counter()
    acknowledged: dict[str, str] = {}

    def released(front: str) -> list[Any]:
        status, body = asker.call(front, "/api/jobs/ours/releases", token=tokens["owners"])
        return [it for it in json.loads(body) if it["standing"] == "released"] if status == 200 else []

    def pry() -> None:
        paths = {
            f"/api/jobs/ours/{it}" for it in ("export/csv", "export/csv?hours=1", "sum", "sum?hours=1", "sums/week")
        }
        while not stopping.wait(0.2):
            for front in asker.fronts:
                for it in released(front):
                    release = f"releases/{it['slots']['start']}/{it['slots']['end']}"
                    paths |= {
                        f"/api/jobs/{job}/{release}{form}" for job in ("ours", it["job"]) for form in ("", "/raw")
                    }
                    paths |= {f"/api/jobs/{it['job']}/{form}" for form in ("sum", "export/csv")}
                heard.update(asker.call(front, path, token=tokens["others"]).status for path in paths)
                status, body = asker.call(front, "/api/metrics", token=tokens["others"])
                heard.update([status] * (b'"ours"' in body))

    def submit(front: str, name: str, sql: str, amend: bool = False) -> bool:
        if front + sql not in acknowledged:
            body = json.dumps({"name": name, "sql": sql, "amend": amend}).encode()
            answer = asker.call(front, "/api/sql/jobs", body, tokens["owners"])
            s.site.record("submitted", by=front, sql=sql, status=answer.status, answer=str(answer.body[:400]))
            if answer.status == 200:
                acknowledged[front + sql] = json.loads(answer.body)["summary"]["id"]
        return front + sql in acknowledged

    def race(name: str, sqls: list[str], amend: bool = False) -> None:
        """Gives one request to each front, at once, amid a fault."""

        def both() -> bool:
            return all(list(pool.map(partial(submit, amend=amend), asker.fronts, [name] * 2, sqls)))

        s.clock.set(s.clock.now(), speed=1)
        when = f"after {retries.harm(s, both)}"
        s.expect("api-repeats", f"both requests for `{name}` succeed {when}", both, 40)
        s.well(when)

    def suffer(*steps: int) -> None:
        for hours in steps:
            for machine in s.all("aggregator") + s.all("ledger"):
                machine.back_up()
            pass_hours(s, hours)
            s.well(f"after {retries.harm(s, lambda: s.hold(0.5))}")

    def is_logged(front: str) -> bool:
        status, body = asker.call(front, "/api/jobs")
        return status == 200 and set(acknowledged.values()) <= {job["id"] for job in json.loads(body)}

    def has_no_overlap(front: str) -> bool:
        hours = sorted((it["slots"]["start"], it["slots"]["end"]) for it in released(front))
        return len(hours) > 3 and all(one[1] <= other[0] for one, other in pairwise(hours))

    with ThreadPoolExecutor() as pool:
        prying = pool.submit(pry)
        try:
            race("ours", [SQL.format(FIRST[0], f"days = {FIRST[1]}")] * 2)
            due = s.clock.now() + 3 * play.HOUR
            s.expect("api-repeats", "both fronts name one job", lambda: len(set(acknowledged.values())) == 1)
            pass_hours(s, 1)
            s.clock.set(max(due, s.clock.now()), speed=1)
            s.expect("first-answer", "a release is out in three hours", lambda: released(asker.fronts[0]), 40)
            suffer(1, 12, 12)
            race("ours", [SQL.format(epsilon, f"days = {days}") for epsilon, days in AMENDMENTS], amend=True)
            suffer(12, 12)
            race("urgent", [SQL.format(0.5, "days = 1, pauses = 'ours'")] * 2)
            # A relay shows each offer for a minute.
            s.clock.set(s.clock.now() + 120, speed=1)
            s.saves("two minutes after the pause")
            s.site.record("pause-shown")
            s.saves("once the pause must show")
            suffer(18, 18, 18, 18, 18)
        finally:
            stopping.set()
    prying.result()
    s.expect("amendments-take-over", "every front lists every job", lambda: all(map(is_logged, asker.fronts)), 10)
    s.expect("one-job-an-hour", "no front lists an hour twice", lambda: all(map(has_no_overlap, asker.fronts)), 10)
    s.expect("only-readers-read", f"the others got only {dict(heard)}", lambda: heard[403] and not heard[200])


SCENARIOS = {f"teams-{seed}": (teams, {"start_hour": seed * 5 % 12, "days": 10, "length": 4}) for seed in range(1, 49)}
