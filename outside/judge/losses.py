"""What a disaster excuses: only what the disks that it took were holding."""

import math
from types import SimpleNamespace

from phone.messages import SLOTS, sha256
from phone.postcard import U32

from .record import Record


def due(end):
    """The time at which the slots before `end` have had their hour of grace."""
    return (end + 1) * 3600


def reports(record, slots, by, shard=None):
    """Where any shard, or that one, logged as lost one of these slots that had begun at a recovery from a disaster."""
    keys = {key.value.terms.public for key in record.entries("key") if shard in (None, key.value.terms.group)}
    held = {slot for d in record.lost_triples if d.began < by for slot in slots if slot <= d.slot}
    lost = (close for close in record.entries("close") if close.value.closing.kind == "lost")
    return [close.index for close in lost if close.value.key in keys and not held.isdisjoint(close.value.slots)]


def took_slot(record, shard, slot, by):
    return bool(reports(record, [slot], by, shard))


def first_entry(record, window):
    """Where the log first has a `release` entry for it. That charges it, unless one of its slots was lost by then."""
    its = (entry for entry in record.entries("release") if (entry.value.job.hex(), entry.value.slots) == window)
    return min((entry.index for entry in its), default=float("inf"))


def took_release(record, window, by):
    """Whether a disaster took the counts of one of its slots before it was charged."""
    return any(index < first_entry(record, window) for index in reports(record, window.slots, by))


def coordinators(record, window):
    """The groups that may have drawn its numbers. That is one, unless the release spans an upgrade."""
    job, offers = bytes.fromhex(window.job), (offer.value for offer in record.entries("offer"))
    ids = {key.hex() for it in offers if job in it.jobs and set(it.slots) & set(window.slots) for key in it.keys}
    keys = [record.logged[key].value.terms for key in ids if key in record.logged]
    used = [key for key in keys if any(record.closes[key.public, slot] - {"unused", "lost"} for slot in window.slots)]
    groups = sorted({key.group for key in used}, key=lambda it: sha256(job + SLOTS.write(window.slots) + U32.write(it)))
    return groups[:1] if len({frozenset(key.readers) for key in used}) == 1 else groups


def took_numbers(record, window, by):
    """Whether a disaster took its draft, as its coordinator first reported after the charge. It may stay pending."""
    was_struck = any(due(window.slots.stop) <= d.clock and d.began < by for d in record.lost_triples)
    is_reported = any(reports(record, window.slots, by, shard) for shard in coordinators(record, window))
    return was_struck and is_reported and not took_release(record, window, by)


def took_token(record: Record, first: SimpleNamespace, second: SimpleNamespace) -> bool:
    """Whether a disaster took the slot of a token's first use, as the log said before the second use was counted."""
    key = record.logged[second.key].value.terms
    its = (close for close in record.entries("close") if close.value.key == key.public)
    counted_at = min((close.index for close in its if second.slot in close.value.slots), default=0)
    reported_at = reports(record, [first.slot], math.inf, record.group(first))
    is_later = first.slot < second.slot and record.group(first) == key.group
    return is_later and any(index < counted_at for index in reported_at)
