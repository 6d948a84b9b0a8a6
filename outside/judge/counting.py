"""P1: an acknowledged upload is counted exactly once, and nothing else changes a total."""

import math
from collections import Counter
from collections.abc import Iterator
from types import SimpleNamespace

from . import losses, truth
from .record import Record, grouped, window_of
from .rules import EXCUSED, rule

# Honest noise goes beyond this less than once in 10^15 draws.
SIGMAS = 8
MAY_NEVER_COUNT = {"unlogged-offer", "bad-token"}


def counted_once(record, names):
    for name in names:
        if "saved" in record.receipts[name] and record.counts[name]:
            yield record.counts_once(name), f"upload {name} was saved, and counted {record.counts[name]} times"


@rule("P1")
def saved_counts_once(record):
    return counted_once(record, record.uploads)


@rule("P1")
def retries_count_once(record):
    for name, counts in record.counts.items():
        if counts and len(record.sends.get(name, [])) > 1:
            yield set(counts) in ({0}, {1}), f"upload {name} was sent again, and counted {counts} times"


@rule("P1")
def events_count_once(record: Record) -> Iterator[tuple[bool, str]]:
    """A phone puts a warning in another upload only if the one before was refused, and so is in no count."""
    held = ((number, upload) for upload in record.uploads.values() for number in upload.warnings if number)
    for number, pairs in grouped(held, lambda pair: pair[0]).items():
        earlier = [upload.upload for _, upload in pairs[:-1]]
        is_once = all("refused" in record.receipts[name] and not any(record.counts[name]) for name in earlier)
        yield is_once and len(pairs) <= 8, f"warning {number} was in {earlier}, and then in another upload"


@rule("P1")
def only_what_was_sent_counts(record):
    sent = {(upload.serial, upload.slot) for name, upload in record.uploads.items() if name in record.sends}
    for slots, serials in record.census.items():
        for serial in serials:
            yield any((serial, slot) in sent for slot in slots), f"nobody sent {serial} in {slots}"


@rule("P1")
def receipts_are_genuine(record):
    for sent in record.events["sent"]:
        if sent.status == 200 and sent.upload in record.uploads:
            yield sent.receipt in record.uploads[sent.upload].receipts, f"upload {sent.upload} got {sent.receipt}"


@rule("P1")
def refused_never_counts(record):
    """That is the receipt `refused`, and the statuses that the protocol gives to an upload that can never count."""
    for name, sends in record.sends.items():
        if name in record.uploads and ("refused" in record.receipts[name] or {s.status for s in sends} & {400, 413}):
            yield not any(record.counts[name]) and "saved" not in record.receipts[name], f"upload {name} was refused"


def says_closed(upload: SimpleNamespace, receipt: str, uses: Counter[tuple[str, int]]) -> bool:
    """So does `refused`, to an upload that has nothing else to be refused for. The rules on tokens judge the others."""
    word, is_own = upload.receipts.get(receipt), not upload.token or uses[upload.token, upload.slot // 24] == 1
    is_good = upload.kind == "held-back" or upload.kind == "honest" and is_own
    return word == "closed" or word == "refused" and is_good


@rule("P1")
def closed_is_true(record):
    """A phone that is told `closed` gives up its day, so the slot must be past its grace or lost, and take no more."""
    uses = Counter((upload.token, upload.slot // 24) for upload in record.uploads.values())
    for (key, slot), uploads in grouped(record.uploads.values(), lambda upload: (upload.key, upload.slot)).items():
        sends = [(upload, sent) for upload in uploads for sent in record.sends.get(upload.upload, [])]
        told = [sent for upload, sent in sends if says_closed(upload, sent.receipt, uses)]
        if not told:
            continue
        first, terms = min(told, key=lambda sent: sent.at), record.logged[key].value.terms
        yield bool(record.closes[terms.public, slot]), f"slot {slot} was called closed, and the log has no such close"
        if first.clock < losses.due(slot + 1):
            is_lost = losses.took_slot(record, terms.group, slot, first.at)
            yield is_lost and EXCUSED, f"slot {slot} was called closed at {first.clock}, before it was due"
        for upload in uploads:
            saved = record.receipts[upload.upload].get("saved")
            if saved and min(sent.began for sent in record.sends[upload.upload]) > first.at:
                yield False, f"slot {slot} was called closed, and then took the new {upload.upload}"


@rule("P1")
def junk_changes_nothing(record):
    """A changed copy of an upload that counted would show as that upload counted twice."""
    for name, sends in record.sends.items():
        if name not in record.uploads:
            yield all(sent.status != 200 for sent in sends), f"the junk {name} got a receipt"
        elif record.uploads[name].kind in MAY_NEVER_COUNT:
            is_ignored = not any(record.counts[name]) and "saved" not in record.receipts[name]
            yield is_ignored, f"upload {name}, of the kind {record.uploads[name].kind}, was taken"


def rows_against_truth(record, noisy):
    for window, release in record.releases.items():
        if bool(record.jobs[window.job].budget) == noisy:
            (least, most), variances = truth.totals(record)[window], record.calibration(window).variances
            for cohort, values in release.rows:
                columns = zip(values, least[cohort], most[cohort], map(math.sqrt, variances), strict=False)
                is_near = all(low - SIGMAS * sd <= value <= high + SIGMAS * sd for value, low, high, sd in columns)
                case = f"{window}: cohort {cohort} has {values}, and truly {least[cohort]} to {most[cohort]}"
                yield is_near and len(values) == len(variances), case


@rule("P1")
def totals_are_exact(record):
    """This includes what uploads with random bits added, which must be cut to the job's bounds."""
    return rows_against_truth(record, noisy=False)


@rule("P1")
def noisy_totals_are_near(record):
    return rows_against_truth(record, noisy=True)


@rule("P1")
def large_cohorts_appear(record):
    for window, release in record.releases.items():
        calibration, shown = record.calibration(window), [cohort for cohort, _ in release.rows]
        enough = calibration.threshold + SIGMAS * math.sqrt(calibration.variances[0])
        large = {cohort for cohort, columns in truth.totals(record)[window].least.items() if columns[0] >= enough}
        if large:
            is_whole = large <= set(shown) and shown == sorted(set(shown))
            yield is_whole, f"{window} repeats or disorders its cohorts, or lacks {large - set(shown)}"


@rule("P1")
def releases_arrive(record):
    """Only a disaster excuses a loss, and only of a release that its disks held and that had not been served."""
    for finished in record.events["finished"]:
        for window in record.schedule:
            if window.slots.stop <= finished.last:
                answers = record.answers.get(window, [])
                outcomes = {"served" if asked.status == 200 else asked.answer for asked in answers}
                if outcomes == {"lost"}:
                    is_right = losses.took_release(record, window, answers[0].at) and EXCUSED
                elif not outcomes:
                    pending = (a.at for a in record.events["asked"] if (window_of(a), a.answer) == (window, "pending"))
                    is_right = losses.took_numbers(record, window, max(pending, default=0)) and EXCUSED
                elif outcomes == {"not_collected"}:
                    is_right = not any(told(record, window))
                else:
                    is_right = outcomes == {"served"}
                yield is_right, f"{window} of {record.jobs[window.job].name} ended as {outcomes}"


def told(record, window):
    """The saved uploads whose offer asked for this job in these slots."""
    for name, upload in record.uploads.items():
        if upload.slot in window.slots and "saved" in record.receipts[name]:
            if bytes.fromhex(window.job) in record.logged[upload.offer].value.jobs:
                yield name
