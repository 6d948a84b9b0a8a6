"""A team amends its job at both fronts at once while servers fail, and another team tries to read it throughout."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from typing import Any

import answers
import changes
import retries
from harness import engineer

SQL = """SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = {}, days = 8, releases = '12h', readers = 'judges')
  platform, COUNT(*) AS uploads FROM check_ins GROUP BY platform"""
# No two of these epsilons fit the quota together.
ROUNDS = [(1.1, 1.15), (1.2, 1.25), (1.3, 1.35)]


class Play(changes.Play):
    def collect(self, once_released: object = None) -> None:
        super().collect(self.ask_for_the_unlisted)

    def ask_for_the_unlisted(self) -> None:
        """Fronts do not list the releases that an amended job would have had. The judge wants an answer for each."""
        asker = engineer.Engineer(self.site)
        front = asker.fronts[0]
        for job in filter(lambda it: it["name"] == "ours", json.loads(asker.call(front, "/api/jobs").body)):
            for end in range(job["slots"]["start"] + 12, min(job["slots"]["end"] + 1, self.clock.slot()), 12):
                self.cluster.wait_until("its answer is final", partial(asker.ask, front, (job["id"], end - 12, end)))


def amendments(s: changes.Play) -> None:
    asker, tokens, stopping = engineer.Engineer(s.site), {}, threading.Event()
    for team, quota in {"owners": "40", "others": "40", "judges": "0"}.items():
        s.cluster.insist("team", "set", team, "--quota", quota)
        tokens[team] = s.cluster.insist("token", "create", team, "--role", "engineer", "--team", team).strip()
    # The run ends by reading every release with this token.
    (s.site.deployment / "admin/reader.token").write_text(tokens["judges"])
    heard: set[int] = set()
    acknowledged: dict[float, str] = {}

    def pry() -> None:
        while not stopping.wait(0.05):
            for front in asker.fronts:
                heard.add(asker.call(front, "/api/jobs/ours/export/csv", token=tokens["others"]).status)

    def submit(front: str, epsilon: float) -> bool:
        if epsilon not in acknowledged:
            body = json.dumps({"name": "ours", "sql": SQL.format(epsilon), "amend": bool(acknowledged)}).encode()
            answer = asker.call(front, "/api/sql/jobs", body, tokens["owners"])
            s.site.record("submitted", by=front, epsilon=epsilon, status=answer.status, answer=str(answer.body[:300]))
            if answer.status == 200:
                acknowledged[epsilon] = json.loads(answer.body)["summary"]["id"]
        return epsilon in acknowledged

    def race(*epsilons: float) -> bool:
        return all(list(pool.map(submit, asker.fronts, epsilons)))

    def read(front: str, path: str) -> Any:
        answer = asker.call(front, path, token=tokens["owners"])
        return json.loads(answer.body) if answer.status == 200 else []

    def is_unbroken(front: str) -> bool:
        listed = [it for it in read(front, "/api/jobs/ours/releases") if it["standing"] == "released"]
        out = sorted((it["slots"]["start"], it["slots"]["end"], it["job"]) for it in listed)
        return len({job for *_, job in out}) > len(ROUNDS) and all(one[1] == other[0] for one, other in pairwise(out))

    def is_logged(front: str) -> bool:
        return set(acknowledged.values()) <= {job["id"] for job in read(front, "/api/jobs")}

    s.cluster.wait_until("the job is created", partial(submit, asker.fronts[0], 1))
    with ThreadPoolExecutor() as pool:
        prying = pool.submit(pry)
        try:
            for epsilons in ROUNDS:
                for machine in s.all("aggregator") + s.all("ledger"):
                    machine.back_up()
                answers.pass_a_day(s)
                s.clock.set(s.clock.now(), speed=1)
                when = f"after {retries.harm(s, both := partial(race, *epsilons))}"
                s.expect("amendments-take-over", f"both are logged {when}", both, 40)
                s.well(when)
            for _ in range(2):
                answers.pass_a_day(s)
        finally:
            stopping.set()
    prying.result()
    s.expect("amendments-take-over", "every front lists them", lambda: all(map(is_logged, asker.fronts)), 10)
    s.expect("amendments-take-over", "releases have no gap or overlap", lambda: all(map(is_unbroken, asker.fronts)), 60)
    s.expect("only-readers-read", f"the others got only {sorted(heard)}", lambda: 403 in heard and 200 not in heard)


SCENARIOS = {
    f"amendments-{seed}": (amendments, {"start_hour": seed * 5 % 12, "days": 10, "length": 4}) for seed in range(1, 49)
}
