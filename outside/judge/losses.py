"""What a disaster excuses: only what the disks that it took were holding."""

from phone.messages import SLOTS, sha256
from phone.postcard import U32


def due(end):
    """The time at which the slots before `end` have had their hour of grace."""
    return (end + 1) * 3600


def reports(record, group, slots, by):
    """Where the group logged as lost one of these slots, if that had begun when it recovered from a disaster."""
    keys = {key.value.terms.public for key in record.entries("key") if key.value.terms.group == group}
    held = {slot for d in record.disasters if d.group == group and d.began < by for slot in slots if slot <= d.slot}
    lost = (close for close in record.entries("close") if close.value.closing.kind == "lost")
    return [close.index for close in lost if close.value.key in keys and not held.isdisjoint(close.value.slots)]


def took_slot(record, group, slot, by):
    return bool(reports(record, group, [slot], by))


def first_entry(record, window):
    """Where the log first has a `release` entry for it. That charges it, unless one of its slots was lost by then."""
    its = (entry for entry in record.entries("release") if (entry.value.job.hex(), entry.value.slots) == window)
    return min((entry.index for entry in its), default=float("inf"))


def took_release(record, window, by):
    """Whether a group's disaster took the counts of one of its slots before it was charged."""
    groups, entry = {d.group for d in record.disasters if d.group is not None}, first_entry(record, window)
    return any(index < entry for group in groups for index in reports(record, group, window.slots, by))


def coordinators(record, window):
    """The groups that may have drawn its numbers. That is one, unless the release spans an upgrade."""
    job, offers = bytes.fromhex(window.job), (offer.value for offer in record.entries("offer"))
    ids = {key.hex() for it in offers if job in it.jobs and set(it.slots) & set(window.slots) for key in it.keys}
    keys = [record.logged[key].value.terms for key in ids if key in record.logged]
    used = [key for key in keys if any(record.closes[key.public, slot] - {"unused", "lost"} for slot in window.slots)]
    groups = sorted({key.group for key in used}, key=lambda it: sha256(job + SLOTS.write(window.slots) + U32.write(it)))
    return groups[:1] if len({frozenset(key.readers) for key in used}) == 1 else groups


def took_numbers(record, window, by):
    """Whether a disaster took its coordinator's slots, and was first reported after the charge. It may stay pending."""
    groups = coordinators(record, window)
    struck = (d for d in record.disasters if d.group in groups and due(window.slots.stop) <= d.clock and d.began < by)
    return any(reports(record, d.group, window.slots, by) for d in struck) and not took_release(record, window, by)


def took_noise(record, window, repeats):
    """Whether each of these entries followed a disaster of its own, to a group with a part in the release, once due."""
    keys = [key.value.terms for key in record.entries("key")]
    groups = {key.group for key in keys if any(record.closes[key.public, slot] for slot in window.slots)}
    struck = [d for d in record.disasters if d.group in groups and due(window.slots.stop) <= d.clock]
    for earlier, entry in enumerate(repeats):
        reads = (read.at for read in record.events["entries"] if read.first + len(read.entries) > entry.index)
        seen = min(reads, default=float("inf"))
        if sum(d.began < seen for d in struck) <= earlier:
            return False
    return True
