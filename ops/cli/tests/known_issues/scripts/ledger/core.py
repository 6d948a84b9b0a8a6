"""The rig of ledger/, unchanged, with a census job that lists each counted upload, and phones that keep a record."""

import collections
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
import json
import random
from rig import Rig, Stuck, need, say, within
from harness import workload
import resource
from harness import accounts, routes
from harness.owner import OwnedPhone
from phone import postcard
from phone.endorsements import read_endorsers
from phone.messages import RELEASE
from phone.offers import Shelf

routes.LOST_ANSWERS = 0
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
VERDICTS = ("saved", "refused", "closed")


class Core(Rig):
    def __init__(self, *options, **more):
        super().__init__(*options, **more)
        (self.folder / "record").mkdir()
        self.saved, self.chance = collections.defaultdict(set), random.Random()
        self.shelf = Shelf(self.trust, read_endorsers(self.site.endorsers()))
        for machine in self.all():
            if machine.role == "issuer":
                accounts.serve_for(machine)
            # A real deployment's value.
            if (path := machine.folder / "node.json").exists():
                path.write_text(json.dumps(json.loads(path.read_text()) | {"silence_ms": 60_000}))

    def up(self, lengths=(1,)):
        super().up(job=False)
        self.first = self.clock.slot() + 1
        self.census("census", self.first, lengths)
        self.go_to(self.first)
        need("the job's first hour is shown", lambda: self.shown_slot() == self.first)

    def census(self, name, first, lengths=(1,), hours=192):
        shares = {length: f"1/{len(lengths)}" for length in lengths}
        job = workload.job(
            name, "check_ins", range(first, first + hours), [workload.numbers("serial", 0, 1 << 40)], [], shares
        )
        need(
            "the job is created",
            lambda: self.api("/api/jobs", json.dumps(job).encode(), self.site.token("engineer"))[0] == 200,
        )

    def go_to(self, slot, seconds=90):
        while self.clock.slot() < slot:
            self.set_time(min(slot, self.clock.slot() + 12) * 3600 + 300)
            need(
                "witnessed time follows",
                lambda: (it := self.checkpoint()) and it.time // 3600 >= self.clock.slot(),
                seconds,
            )

    def way(self):
        return routes.Route(
            self.site, self.chance.choice(self.site.addresses("relays") or self.site.addresses("fronts")), self.chance
        )

    def new_phone(self):
        phone = OwnedPhone(self.site, self.shelf.trust, self.shelf, self.chance)
        phone.is_relayed = False
        return phone

    def one(self, seconds=30, phone=None):
        """A phone that checks in until it has a verdict. Returns it, and the verdict or the last refusal."""
        phone, outcomes = phone or self.new_phone(), []

        def is_told():
            with self.way() as way:
                outcomes.append(phone.wake(way))
            return outcomes[-1] in VERDICTS

        within(seconds, is_told, 0.4)
        if outcomes[-1] == "saved":
            self.saved[phone.sealed.verified.slot].add(phone.columns["serial"])
        return phone, outcomes[-1]

    def upload(self, count, seconds=30):
        with ThreadPoolExecutor(10) as pool:
            return collections.Counter(outcome for _, outcome in pool.map(self.one, [seconds] * count))

    def save(self, count, seconds=60):
        if (outcomes := self.upload(count, seconds))["saved"] != count:
            raise Stuck(f"uploads were not saved: {outcomes}\n{self.status()[1]}")

    def resend(self, upload):
        with self.way() as way:
            return upload.receipts.get((way.post(upload.body) or b"")[:17])

    def counted(self, start, end, job="census"):
        """The count of each upload's serial number, or the refusal."""
        status, body = self.api(f"/api/jobs/{job}/releases/{start}/{end}/raw")
        if status == 200:
            return {cohort: counts[0] for cohort, counts in postcard.decode(RELEASE, body).rows}
        return f"{status} {json.loads(body)['code']}" if status else "0 silent"

    def settled(self, start, end, seconds=60, job="census"):
        within(seconds, lambda: not str(self.counted(start, end, job)).startswith(("409", "0", "503")), 0.4)
        return self.counted(start, end, job)

    def is_whole(self, start, end, seconds=60):
        got, saved = self.settled(start, end, seconds), set().union(*(self.saved[slot] for slot in range(start, end)))
        counted = sum(got.get(serial) == 1 for serial in saved) if isinstance(got, dict) else 0
        answer = f"{counted} of them counted once" if isinstance(got, dict) else f"the release answers {got}"
        say(f"hours {start - self.first} to {end - self.first}: {len(saved)} uploads were told `saved`; {answer}")
        return isinstance(got, dict) and counted == len(saved)
