"""What a disaster excuses: only what the disks that it took were holding."""


def due(end):
    """The time at which the slots before `end` have had their hour of grace."""
    return (end + 1) * 3600


def took_slot(record, group, slot, by):
    """Whether the slot had begun when its group recovered from a disaster, and the group logged it as lost."""
    keys = {key.value.terms.public for key in record.entries("key") if key.value.terms.group == group}
    was_held = any(d.group == group and d.began < by and slot <= d.slot for d in record.disasters)
    return was_held and any("lost" in record.closes[key, slot] for key in keys)


def took_release(record, window, by):
    """Whether a group's disaster took the counts of one of its slots."""
    groups = {disaster.group for disaster in record.disasters if disaster.group is not None and disaster.began < by}
    return any(took_slot(record, group, slot, by) for group in groups for slot in window.slots)


def took_numbers(record, window):
    """Whether a group's disaster may have taken its numbers after they had been charged. It then stays pending."""
    charged = {(entry.value.job.hex(), entry.value.slots) for entry in record.entries("release")}
    return window in charged and took_noise(record, window)


def took_noise(record, window):
    """Whether a group may have forgotten that it had drawn the release's noise."""
    return any(d.group is not None and due(window.slots.stop) <= d.clock for d in record.disasters)
