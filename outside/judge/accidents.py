"""P5 and P6: the count is right where faults bore on it, and the cluster comes back by itself."""

from .counting import counted_once
from .rules import rule


def saved_before(record, faults):
    """The uploads that had been saved, and whose hour had not been released, when one of the faults struck."""
    out = {window.slots.start: answers[0].at for window, answers in record.answers.items() if is_hour(record, window)}
    moments = {fault.began for fault in faults}
    for name, upload in record.uploads.items():
        saved = record.receipts[name].get("saved", float("inf"))
        if any(saved < moment < out.get(upload.slot, 0) for moment in moments):
            yield name


def is_hour(record, window):
    return record.jobs[window.job].name == "census" and len(window.slots) == 1


def sent_during(record, faults):
    for name in record.uploads:
        if any(sent.began < f.at and f.began < sent.at for sent in record.sends.get(name, []) for f in faults):
            yield name


@rule("P5")
def right_in_a_partition(record):
    """A cut counts only if it held some bytes back."""
    faults = [fault for fault in record.events["fault"] if fault.action == "pause" or fault.held]
    return counted_once(record, sent_during(record, faults))


@rule("P6")
def right_after_a_bad_disk(record):
    faults = [f for f in record.events["fault"] if f.action in ("old", "empty", "flip") and f.role == "aggregator"]
    return counted_once(record, saved_before(record, faults))


@rule("P6")
def right_after_all_are_killed(record):
    return counted_once(record, saved_before(record, [f for f in record.events["fault"] if f.victim == "everything"]))


@rule("P6")
def recovers_unaided(record):
    """After each episode, every node is ready and new uploads get receipts."""
    for _ in record.events["recovered"]:
        yield True, "recovered"
    for stuck in record.events["stuck"]:
        yield False, f"it never came to pass that {stuck.waiting_for}"
    yield bool(record.events["finished"]), "the run did not finish"


@rule("P6")
def no_node_crashes(record):
    for fault in record.events["fault"]:
        yield True, fault.machine
    for crash in record.events["crash"]:
        yield False, f"{crash.machine} exited by itself, with status {crash.status}"


@rule("P6")
def a_lost_majority_is_reported(record):
    """What was saved before a triple lost every disk is released whole, or reported lost."""
    for disaster in record.lost_triples:
        saved = (name for name in record.uploads if record.receipts[name].get("saved", disaster.began) < disaster.began)
        for name in saved:
            yield record.counts_once(name), f"upload {name} is missing from a release that came out"


@rule("changes")
def right_through_a_change_of_groups(record):
    """These are the uploads of days on which offers named more than one list of groups and weights."""
    groups = {}
    for upload in record.uploads.values():
        if upload.offer in record.logged:
            groups.setdefault(upload.slot // 24, set()).add(tuple(record.logged[upload.offer].value.keys.items()))
    changing = {day for day, lists in groups.items() if len(lists) > 1}
    return counted_once(record, (name for name, upload in record.uploads.items() if upload.slot // 24 in changing))
