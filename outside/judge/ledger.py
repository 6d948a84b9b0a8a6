"""P3 and P4: there is one public history, and all that phones were led to is in it."""

from phone import attestation, endorsements
from phone.messages import ATTESTED, BUILD, CHIP, ENTRY, NUMBERS, TRUST, entry_id, sha256
from phone.postcard import Chosen, fields
from phone.refusal import Refusal

from .record import grouped
from .rules import EXCUSED, rule

# What a phone may meet on an honest deployment that is in trouble. Any other code accuses the operator.
BLAMELESS = {"unreachable", "unanswered", "unissued", "no-token", "day-used", "out-of-date"}


@rule("P3")
def uploads_go_to_what_is_logged(record):
    honest = (upload for upload in record.uploads.values() if upload.kind == "honest")
    for offer, key, size, root in {(upload.offer, upload.key, *upload.checkpoint[:2]) for upload in honest}:
        is_logged = size < len(record.roots) and record.roots[size].hex() == root
        held = {name: entry.value for name, entry in record.logged.items() if entry.index < size}
        if is_logged := is_logged and offer in held and key in held:
            named = [name.hex() for name in held[offer].builds + held[offer].jobs + held[offer].models]
            builds = {held[name.hex()].measurement for name in held[offer].builds if name.hex() in held}
            is_logged = held.keys() >= set(named) and builds >= held[key].terms.readers
        yield is_logged, f"the offer {offer} and key {key}, at size {size}"


@rule("P3")
def uploads_go_to_what_is_endorsed(record):
    endorsers = endorsements.read_endorsers(record.events["run"][0].endorsers)
    honest = (upload for upload in record.uploads.values() if upload.kind == "honest")
    for offer, key in {(upload.offer, upload.key) for upload in honest}:
        if offer in record.logged and key in record.logged:
            named = (record.logged.get(name.hex()) for name in record.logged[offer].value.endorsements)
            signed = [entry.value for entry in named if entry and entry.kind == "endorsement"]
            genuine = [each for each in signed if endorsements.is_genuine(each, record.trust)]
            yield (
                endorsements.vouch_for(record.logged[key].value, genuine, endorsers),
                f"the offer {offer} and key {key}",
            )


@rule("P3")
def releases_come_from_what_is_endorsed(record):
    endorsers = endorsements.read_endorsers(record.events["run"][0].endorsers)
    logged = [entry.value for entry in record.entries("endorsement")]
    genuine = [each for each in logged if endorsements.is_genuine(each, record.trust)]
    for window, release in record.releases.items():
        said = sha256(fields(**NUMBERS).write(release)) + fields(**ATTESTED).write(release)
        data, digest = sha256(b"tally release v1\n" + said), sha256(TRUST.write(record.trust))
        try:
            build = attestation.measurement(release.certificate, release.report, record.trust.vendor, digest, data)
        except Refusal as refusal:
            yield False, f"the quote of {window}: {refusal.why}"
            continue
        chip = entry_id(ENTRY.write(Chosen("chip", release.certificate)))
        last_day = max((each.terms.last_day for each in genuine), default=0)
        days = {slot // 24 for slot in release.slots}
        yield (
            any(endorsements.is_endorsed((BUILD, build), day, genuine, endorsers) for day in days),
            f"the build of {window}",
        )
        days = range(min(days), last_day + 1)
        for summed in release.builds:
            yield (
                any(endorsements.is_endorsed((BUILD, summed), day, genuine, endorsers) for day in days),
                f"a build whose counts are in {window}",
            )
        yield (
            any(endorsements.is_endorsed((CHIP, chip), day, genuine, endorsers) for day in days),
            f"the chip of {window}",
        )


@rule("P3")
def logged_files_are_served(record):
    """Builds need not survive the loss of every disk of the ledger."""
    builds = {build.value.measurement.hex() for build in record.entries("build")}
    excused = builds if any(disaster.group is None for disaster in record.disasters) else set()
    for blob in record.events["blob"]:
        if blob.status not in (0, 503):
            is_right = blob.got == blob.wanted or blob.status == 404 and blob.wanted in excused and EXCUSED
            yield is_right, f"{blob.by} answered {blob.status} for the blob {blob.wanted}"


@rule("P3")
def no_honest_view_is_refused(record):
    """Two fronts may hold one tree with different times, but one whose tree is behind the phone's must answer 503."""
    for refusal in record.events["refusal"]:
        is_blameless = refusal.code in BLAMELESS or (refusal.code, refusal.why) == ("older", "time")
        # Only a drain with `--now` leaves phones without a group here.
        is_blameless |= refusal.code == "no-group" and bool(record.events["hurried"])
        yield is_blameless, f"a phone refused {refusal.by}: {refusal.code} {refusal.why}"


@rule("P4")
def checkpoints_are_witnessed(record):
    for note, checkpoint in record.checkpoints.items():
        yield checkpoint is not None, note


@rule("P4")
def one_checkpoint_of_each_size(record):
    for size, notes in grouped(record.checkpoints, lambda note: note.split("\n")[1]).items():
        if len(notes) > 1:
            yield len({note.partition("\n\n")[0] for note in notes}) == 1, f"size {size}"


@rule("P4")
def one_history(record):
    """A run that did not finish may have seen checkpoints beyond the log that it read."""
    for checkpoint in set(record.checkpoints.values()) - {None}:
        if checkpoint.size < len(record.roots) or record.events["finished"]:
            yield [checkpoint.root] == record.roots[checkpoint.size :][:1], f"size {checkpoint.size} is no prefix"
    for read in record.events["entries"]:
        entries = list(map(bytes.fromhex, read.entries))
        yield entries == record.log[read.first :][: len(entries)], f"{read.by} changed the entries from {read.first}"
