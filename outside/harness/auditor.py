"""An auditor, who reads the public log from a front: its checkpoint, its entries (C2SP tlog-tiles) and their blobs."""

from phone.messages import sha256
from phone.segments import read_any_entry

BUNDLE = 256


class Auditor:
    def __init__(self, site, front):
        self.site, self.front, self.note, self.entries = site, front, None, []

    def read_log(self):
        """Returns whether it read all that the front's checkpoint covers."""
        with self.site.connect(self.front) as connection:
            status, note = connection.ask("/log/checkpoint")
            if status != 200:
                return False
            if note != self.note:
                self.note = note
                self.site.record("note", note=note.decode())
            size = int(note.split(b"\n")[1])
            while len(self.entries) < size:
                index = len(self.entries) // BUNDLE
                first, width = index * BUNDLE, min(BUNDLE, size - index * BUNDLE)
                status, bundle = connection.ask(f"/log/tile/entries/{index:03}" + f".p/{width}" * (width < BUNDLE))
                if status != 200:
                    return False
                new = list(unbundled(bundle))[len(self.entries) - first :]
                self.site.record("entries", by=self.front, first=len(self.entries), entries=new)
                self.entries += new
        return True

    def read_blobs(self):
        """Returns whether every blob that an entry names got an answer other than "later"."""
        statuses = set()
        for digest in {digest for entry in self.entries for digest in blobs_named(*read_any_entry(entry))}:
            with self.site.connect(self.front, timeout_s=60) as connection:
                status, blob = connection.ask(f"/v1/blobs/{digest.hex()}")
            self.site.record("blob", by=self.front, wanted=digest, status=status, got=sha256(blob))
            statuses.add(status)
        return not statuses & {0, 503}


def unbundled(bundle):
    while bundle:
        end = 2 + int.from_bytes(bundle[:2])
        yield bundle[2:end]
        bundle = bundle[end:]


def blobs_named(kind, entry):
    if kind == "job":
        return [dimension.domain.value.blob for dimension in entry.dimensions if dimension.domain.kind == "listed"]
    return [entry.measurement] if kind == "build" else entry.files.values() if kind == "model" else []


def watch(site, stopping):
    auditors = [Auditor(site, front) for front in site.addresses("fronts")]
    while not stopping.wait(0.1):
        for auditor in auditors:
            auditor.read_log()
