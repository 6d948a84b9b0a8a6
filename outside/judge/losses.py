"""What a disaster excuses: only what the disks that it took were holding."""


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


def took_numbers(record, window, by):
    """Whether a disaster took its slots, and was first reported after the charge. It may then stay pending."""
    was_struck = any(due(window.slots.stop) <= d.clock and d.began < by for d in record.lost_triples)
    return was_struck and bool(reports(record, window.slots, by)) and not took_release(record, window, by)
