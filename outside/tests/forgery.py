"""A copy of a good record, and ways to doctor it."""

import copy
from types import SimpleNamespace

from judge.record import Record, window_of
from phone.messages import RELEASE, sha256
from phone.segments import read_any_entry, write_any_entry


class Forgery:
    def __init__(self, events, good):
        self.events, self.good = list(map(copy.copy, events)), good
        self.log_size = len(good.log)

    def record(self):
        return Record(self.events)

    def all(self, event, **facts):
        return [e for e in self.events if e.event == event and all(getattr(e, k) == v for k, v in facts.items())]

    def one(self, event, **facts):
        return self.all(event, **facts)[0]

    def add(self, like, **facts):
        self.events.append(SimpleNamespace(**vars(like) | facts))

    def windows(self, job):
        return [w for w, release in self.good.releases.items() if self.good.jobs[w.job].name == job and release.rows]

    def rewrite(self, windows, change):
        """Has every front serve these releases with their rows changed."""
        hashes = {}
        for window in windows:
            release = copy.deepcopy(self.good.releases[window])
            release.rows = change(release.rows)
            body = RELEASE.write(release)
            hashes[window] = sha256(body).hex()
            self.add(self.one("body"), hash=hashes[window], body=body.hex())
        for asked in self.all("asked", status=200, form="raw"):
            asked.answer = hashes.get(window_of(asked), asked.answer)

    def recount(self, name, times):
        """Has the census count an upload so many times."""
        upload = self.good.uploads[name]
        covering = [window for window in self.windows("census") if upload.slot in window.slots]
        new = [(upload.serial, [times])] if times else []
        self.rewrite(covering, lambda rows: sorted([row for row in rows if row[0] != upload.serial] + new))

    def saved(self, names):
        alone = (name for name in names if not self.good.rivals[name])
        return next(name for name in alone if "saved" in self.good.receipts[name] and self.good.counts[name])

    def relog(self, kind, change):
        """Changes each entry of a kind, wherever it was read."""
        for read in self.all("entries"):
            entries = [copy.deepcopy(read_any_entry(bytes.fromhex(entry))) for entry in read.entries]
            for entry in entries:
                if entry.kind == kind:
                    change(entry.value)
            read.entries = [write_any_entry(entry).hex() for entry in entries]

    def append_entry(self, entry):
        self.add(self.one("entries"), first=self.log_size, entries=[write_any_entry(entry).hex()])
        self.log_size += 1
