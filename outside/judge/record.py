"""A run's record, indexed. The events are those that the harness writes with `Site.record`."""

import json
from collections import Counter, defaultdict, namedtuple
from functools import cached_property
from types import SimpleNamespace

from phone import jobs, merkle, postcard
from phone.checkpoints import witnessed
from phone.messages import RELEASE, TRUST, days_touched, entry_id
from phone.refusal import Refusal
from phone.segments import read_any_entry

Logged = namedtuple("Logged", "index kind value")
Window = namedtuple("Window", "job slots")


def read_events(folder):
    lines = (line for path in (folder / "record").glob("*.jsonl") for line in path.read_text().splitlines())
    return sorted((SimpleNamespace(**json.loads(line)) for line in lines), key=lambda event: event.at)


def grouped(things, key):
    groups = defaultdict(list)
    for thing in things:
        groups[key(thing)].append(thing)
    return groups


def window_of(asked):
    return Window(asked.job, range(asked.start, asked.end))


class Record:
    def __init__(self, events):
        self.events = grouped(events, lambda event: event.event)
        self.trust = postcard.decode(TRUST, bytes.fromhex(self.events["run"][0].trust))
        self.uploads = {upload.upload: upload for upload in self.events["sealed"]}
        self.sends = grouped(self.events["sent"], lambda sent: sent.upload)

    @cached_property
    def log(self):
        """Each entry as it was first read."""
        entries = {}
        for read in self.events["entries"]:
            for index, entry in enumerate(read.entries, read.first):
                entries.setdefault(index, bytes.fromhex(entry))
        return [entries[index] for index in range(len(entries))]

    @cached_property
    def roots(self):
        return merkle.roots(map(entry_id, self.log))

    @cached_property
    def logged(self):
        """Each entry's first place in the log, by its id."""
        places = reversed(list(enumerate(self.log)))
        return {entry_id(entry).hex(): Logged(index, *read_any_entry(entry)) for index, entry in places}

    def entries(self, kind):
        decoded = (Logged(index, *read_any_entry(entry)) for index, entry in enumerate(self.log))
        return [entry for entry in decoded if entry.kind == kind]

    def segments(self, kind: str) -> list[Logged]:
        """The ledger's opens, seals, marks or floors."""
        return [
            Logged(it.index, *each) for it in self.entries("segments") for each in it.value.records if each.kind == kind
        ]

    @cached_property
    def jobs(self):
        return {job: entry.value for job, entry in self.logged.items() if entry.kind == "job"}

    @cached_property
    def checkpoints(self):
        """What each note that a client saw says, or None if it is not witnessed."""

        def checkpoint(note):
            try:
                return witnessed(note, self.trust)
            except Refusal:
                return None

        return {note: checkpoint(note) for note in {seen.note for seen in self.events["note"]}}

    @cached_property
    def schedule(self):
        """The kind of each release that any job schedules. Where two kinds cut the same range, the shorter's."""
        kinds = ((name, job, kind) for name, job in self.jobs.items() for kind in reversed(job.releases))
        return {Window(name, slots): kind for name, job, kind in kinds for slots in jobs.ranges(job, kind)}

    def calibration(self, window):
        return self.schedule[window].calibrations[days_touched(window.slots)]

    @cached_property
    def bodies(self):
        return {body.hash: bytes.fromhex(body.body) for body in self.events["body"]}

    @cached_property
    def answers(self):
        """The final answers for each release, in order."""
        return grouped((asked for asked in self.events["asked"] if asked.status in (200, 410)), window_of)

    @cached_property
    def releases(self):
        """Each release that was served, as it first was."""
        served = (asked for asked in reversed(self.events["asked"]) if asked.status == 200 and asked.form == "raw")
        hashes = {window_of(asked): asked.answer for asked in served}
        return {window: postcard.decode(RELEASE, self.bodies[digest]) for window, digest in hashes.items()}

    @cached_property
    def receipts(self):
        """For each upload, when each meaning first came back."""
        heard = defaultdict(dict)
        for name, upload in self.uploads.items():
            for sent in self.sends.get(name, []):
                if sent.receipt in upload.receipts:
                    heard[name].setdefault(upload.receipts[sent.receipt], sent.at)
        return heard

    @cached_property
    def census(self):
        """For each release of the census, how often it counted each serial number."""
        listed = (
            (window, release) for window, release in self.releases.items() if self.jobs[window.job].name == "census"
        )
        return {window.slots: Counter({serial: row[0] for serial, row in release.rows}) for window, release in listed}

    @cached_property
    def counts(self):
        """For each upload, how often each release of the census that covers it counted it."""
        slots = {upload.slot for upload in self.uploads.values()}
        covering = {slot: [serials for its, serials in self.census.items() if slot in its] for slot in slots}
        return {name: [serials[u.serial] for serials in covering[u.slot]] for name, u in self.uploads.items()}

    @cached_property
    def rivals(self) -> dict[str, list[str]]:
        """For each upload, the others that were sent with its token on that day, for no later slot."""
        sent = (upload for name, upload in self.uploads.items() if upload.token and name in self.sends)
        found = defaultdict(list)
        for uses in grouped(sent, lambda upload: (upload.token, upload.slot // 24)).values():
            for one in uses:
                found[one.upload] = [other.upload for other in uses if other is not one and other.slot <= one.slot]
        return found

    def counts_once(self, name: str) -> bool:
        """Whether each release counts it once, or else none does because a rival may have counted in its place."""
        is_beaten = any(self.counted(rival)[1] for rival in self.rivals[name])
        return set(self.counts[name]) <= {1} or is_beaten and not any(self.counts[name])

    def counted(self, name):
        """Whether an upload certainly counted, and whether it may have."""
        if self.counts[name]:
            return (any(self.counts[name]),) * 2
        return "saved" in self.receipts[name] and not self.rivals[name], name in self.sends

    def group(self, upload):
        return self.logged[upload.key].value.terms.group

    @cached_property
    def closes(self):
        """For each public key and slot, every way in which the log says that it closed."""
        closings = defaultdict(set)
        for close in self.entries("close"):
            for slot in close.value.slots:
                closings[close.value.key, slot].add(close.value.closing.kind)
        return closings

    @cached_property
    def disasters(self):
        """Each time that all disks of a group or of the ledger were harmed: from then until the cluster recovered."""
        found = {}
        for fault in self.events["fault"]:
            if fault.victim in ("group", "ledgers"):
                after = (recovered for recovered in self.events["recovered"] if recovered.at > fault.at)
                end = next(after, SimpleNamespace(at=float("inf"), slot=2**32))
                when = dict(began=fault.began, clock=fault.clock, end=end.at, slot=end.slot)
                found[fault.began] = SimpleNamespace(group=fault.group, **when)
        return list(found.values())

    @cached_property
    def lost_triples(self) -> list[SimpleNamespace]:
        """The disasters of nodes. Any triple stores any shard's uploads, so each can cost every shard."""
        return [disaster for disaster in self.disasters if disaster.group is not None]
