"""An engineer, who asks every front for releases: early, as they fall due, and again and again."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from phone.messages import sha256


class Engineer:
    def __init__(self, site):
        self.site, self.token, self.fronts = site, site.token("reader"), site.addresses("fronts")
        self.schedule, self.settled, self.bodies = {}, set(), set()

    def call(self, front, path, body=None, token=None):
        with self.site.connect(front) as connection:
            return connection.ask(path, body, token or self.token, body and "application/json")

    def learn_schedule(self, front):
        """Returns whether it now knows every release of every job that this front lists."""
        status, body = self.call(front, "/api/jobs")
        jobs = [job["id"] for job in json.loads(body)] if status == 200 else []
        for job in set(jobs) - self.schedule.keys():
            listed, releases = self.call(front, f"/api/jobs/{job}/releases")
            if listed == 200:
                self.schedule[job] = [(job, r["slots"]["start"], r["slots"]["end"]) for r in json.loads(releases)]
        return status == 200 and self.schedule.keys() >= set(jobs)

    def releases(self, ending_by):
        return [release for releases in self.schedule.values() for release in releases if release[2] <= ending_by]

    def ask(self, front, release, form="raw"):
        """Returns whether the answer is final."""
        began, (job, start, end) = time.monotonic(), release
        status, body = self.call(front, f"/api/jobs/{job}/releases/{start}/{end}" + "/raw" * (form == "raw"))
        if status == 200 and sha256(body) not in self.bodies:
            self.site.record("body", hash=sha256(body), body=body)
            self.bodies.add(sha256(body))
        answer = sha256(body) if status == 200 else json.loads(body)["code"] if status else None
        facts = dict(job=job, start=start, end=end, form=form, status=status, answer=answer)
        self.site.record("asked", began=began, by=front, clock=self.site.clock.now(), **facts)
        if status in (200, 410):
            self.settled.add(release)
        return status in (200, 410)

    def try_door(self, front, door, token, body=None):
        status, _ = self.call(front, "/api/jobs", body, token)
        self.site.record("door", door=door, by=front, status=status)
        return status


def work(site, stopping, seed, revoked_token, unwanted_job):
    engineer, chance = Engineer(site), random.Random(seed)
    doors = [("wrong", "0" * 64), ("revoked", revoked_token), ("reader", engineer.token, unwanted_job)]
    with ThreadPoolExecutor(len(engineer.fronts)) as racers:
        while not stopping.wait(0.05):
            engineer.learn_schedule(chance.choice(engineer.fronts))
            engineer.try_door(chance.choice(engineer.fronts), *chance.choice(doors))
            near = engineer.releases(ending_by=site.clock.slot() + 1)
            awaited = [release for release in near if release not in engineer.settled]
            for release in chance.sample(awaited, min(3, len(awaited))) + chance.sample(near, min(1, len(near))):
                list(racers.map(engineer.ask, engineer.fronts, [release] * len(engineer.fronts)))
