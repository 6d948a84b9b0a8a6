"""The count is right while a node is late and while fronts shed load, and weights do as they were told."""

from phone.messages import vacated_by

from .accidents import sent_during
from .counting import counted_once
from .record import grouped
from .rules import rule


@rule("P1")
def right_while_a_node_is_late(record):
    """A spell begins with a sample in which fronts sent more to the other nodes than to the late ones."""
    return counted_once(record, sent_during(record, record.events["late"]))


@rule("P1")
def right_in_a_rush(record):
    return counted_once(record, {sent.upload for sent in record.events["sent"] if sent.times > 1})


@rule("P1")
def overloaded_never_counts(record):
    for name, sends in record.sends.items():
        if record.counts.get(name) and all(sent.code == "overloaded" for sent in sends):
            yield not any(record.counts[name]), f"upload {name} was only ever refused as overloaded, and counted"


def weights(record, offer):
    """By group, with those whose places are vacant."""

    def group(key):
        return record.logged[key.hex()].value.terms.group if vacated_by(key) is None else vacated_by(key)

    return {group(key): weight for key, weight in offer.keys.items()}


@rule("changes")
def weights_take_effect(record):
    """From the next slot, or with tokens the day after tomorrow. A later weighing may have overtaken one."""
    used = {(u.offer, u.slot): u for u in record.uploads.values() if u.kind == "honest" and u.offer in record.logged}
    weighings = [weighed for weighed in record.events["weighed"] if weighed.weights]
    for (name, slot), upload in used.items():
        offer = record.logged[name].value
        if offer.issuers:
            due = [weighed for weighed in weighings if slot // 24 >= weighed.slot // 24 + 2]
            begun = [weighed for weighed in weighings if slot // 24 > weighed.began_slot // 24]
        else:
            due = [weighed for weighed in weighings if slot > weighed.slot]
            begun = [weighed for weighed in weighings if upload.at > weighed.began]
        if due:
            offered = weights(record, offer)
            asked = [dict(weighed.weights) for weighed in begun[len(due) - 1 :]]
            is_asked = any(all(its.get(group, weight) == weight for group, weight in offered.items()) for its in asked)
            yield is_asked, f"slot {slot} was offered under {offered}, after {asked}"


@rule("tokens")
def a_weight_holds_all_day(record):
    """Otherwise a token could pick a second group."""
    offers = [entry.value for entry in record.entries("offer") if entry.value.issuers]
    given = {(offer.slots.start // 24, *pair) for offer in offers for pair in weights(record, offer).items()}
    for (day, group), its in grouped(given, lambda triple: triple[:2]).items():
        yield len(its) == 1, f"group {group} had {len(its)} weights on day {day}"


@rule("tokens")
def a_lineup_holds_all_day(record):
    """A group that leaves a day leaves its place vacant, so no token moves. Only one that is told to may leave."""
    offers = [entry.value for entry in record.entries("offer") if entry.value.issuers]
    for day, its_offers in grouped(offers, lambda offer: offer.slots.start // 24).items():
        lineups = {tuple(weights(record, offer).items()) for offer in its_offers}
        yield len(lineups) == 1, f"day {day} had the lineups {lineups}"
        # Witnessed time may still be in the slot before the harness's.
        hurries = (it for it in record.events["hurried"] if (it.began_slot - 1) // 24 <= day <= it.slot // 24 + 1)
        vacated = {vacated_by(key) for offer in its_offers for key in offer.keys} - {None}
        unasked = vacated - {hurry.group for hurry in hurries}
        yield not unasked, f"the groups {unasked} left day {day}, though nobody drained them with `--now`"
