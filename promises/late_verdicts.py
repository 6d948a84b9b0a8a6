"""Verdicts on uploads whose key has expired. The proofs are checked as section 4 of docs/protocol.md says."""

from functools import reduce
from types import SimpleNamespace
from typing import Any

import changes
import play
import retries
from phone import checkpoints, merkle
from phone.messages import IDS, PROVEN_ENTRY, VIEW, decode_entry, entry_id, sha256
from phone.postcard import B32, BYTES, U32, U64, Malformed, decode, fields, fixed, list_of, optional

LABEL = b"tally digest index v1\n"
INDEX = fields(label=fixed(len(LABEL)), slot=U32, pages=list_of(fields(first=fixed(16), tree=B32)))
LEAF = fields(start=fixed(16), end=optional(fixed(16)), digests=BYTES)
PLACE = fields(root=BYTES, index=BYTES, leaf=LEAF, place=U64, leaves=U64, path=IDS)
STRETCH = fields(peaks=IDS, entries=list_of(BYTES), consistency=IDS)
PROOF = optional(fields(close=PROVEN_ENTRY, place=optional(PLACE), before=STRETCH))
MOST_ANSWERS = 16


def proven(proof: Any, key: bytes, slot: int, digest: bytes, checkpoint: Any) -> str:
    (kind, close), at = decode_entry(proof.close.entry), proof.place
    is_logged = merkle.is_included(entry_id(proof.close.entry), proof.close.index, proof.close.proof, checkpoint)
    if not is_logged or kind != "close":
        return "no close"
    if (close.key, close.slots, close.closing.kind) != (key, range(slot, slot + 1), "frozen"):
        return "another close"
    if close.closing.value.uploads == 0:
        return "refused"
    index = decode(INDEX, at.index)
    is_marked = sha256(at.root) == close.closing.value.mark and at.root.endswith(sha256(at.index))
    if not is_marked or (index.label, index.slot) != (LABEL, slot):
        return "another index"
    page = [index.pages[0], *(page for page in index.pages if page.first <= digest)][-1]
    tree = SimpleNamespace(size=at.leaves, root=page.tree)
    covers = at.leaf.start <= digest and (at.leaf.end is None or digest < at.leaf.end)
    if not covers or not merkle.is_included(entry_id(LEAF.write(at.leaf)), at.place, at.path, tree):
        return "another leaf"
    digests = [at.leaf.digests[n : n + 16] for n in range(0, len(at.leaf.digests), 16)]
    return "saved" if digest in digests else "refused"


def tree_after(stretch: Any, since: int) -> SimpleNamespace:
    peaks = list(stretch.peaks)
    for size, entry in enumerate(stretch.entries, since + 1):
        node = entry_id(entry)
        for _ in range((size & -size).bit_length() - 1):
            node = merkle.parent(peaks.pop(), node)
        peaks.append(node)
    root = reduce(lambda right, left: merkle.parent(left, right), reversed(peaks))
    return SimpleNamespace(size=since + len(stretch.entries), root=root)


def flaw(stretch: Any, since: int, key: bytes, slot: int, checkpoint: Any) -> str | None:
    """Why these are not the log's entries from `since` on, with no close of that key and slot among them."""
    if not stretch.entries or len(stretch.peaks) != since.bit_count():
        return "no entries before the close"
    if not merkle.extends(checkpoint, tree_after(stretch, since), stretch.consistency):
        return "other entries before the close"
    closes = [decode_entry(entry).value for entry in stretch.entries if is_close(entry)]
    return "an earlier close" if any(close.key == key and slot in close.slots for close in closes) else None


def is_close(entry: bytes) -> bool:
    """A phone passes over entries that it cannot read."""
    try:
        return bool(decode_entry(entry).kind == "close")
    except Malformed:
        return False


def verdict(s: changes.Play, upload: Any, since: int, address: str) -> str:
    key, digest = upload.body[33:65], sha256(b"tally upload digest v1\n" + upload.body)[:16]
    with s.site.connect(address) as connection:
        if (view := connection.ask("/v1/view/0")).status != 200:
            return "none"
        checkpoint = checkpoints.witnessed(decode(VIEW, view.body).checkpoint, s.site.trust())
        for _ in range(MOST_ANSWERS):
            answer = connection.ask(f"/v1/verdict/{key.hex()}/{upload.slot}/{digest.hex()}/{checkpoint.size}/{since}")
            if answer.status != 200:
                return "none"
            if not (proof := decode(PROOF, answer.body)):
                return "never"
            said = proven(proof, key, upload.slot, digest, checkpoint)
            if said != "refused":
                return said
            if proof.close.index > since and (why := flaw(proof.before, since, key, upload.slot, checkpoint)):
                return why
            s.site.record("stretch", since=since, entries=len(proof.before.entries), close=proof.close.index)
            since += len(proof.before.entries)
            if since >= proof.close.index:
                return said
    return "too many answers"


def are_proven(s: changes.Play, phones: list[retries.Phone], wanted: str, when: str) -> None:
    """Every front is asked from the moment that a fault ends. It may be silent for a while, but never wrong."""
    heard: set[str] = set()
    fronts = s.site.addresses("fronts")

    def are_answered() -> bool:
        heard.update(said := {verdict(s, it.sealed.upload, it.checkpoint.size, at) for it in phones for at in fronts})
        return "none" not in said

    s.expect("verdicts-last-a-week", f"{len(phones)} uploads get verdicts {when}", are_answered, 40)
    s.expect("verdicts-last-a-week", f"they prove `{wanted}` {sorted(heard)}", lambda: heard <= {wanted, "none"})


def week_away(s: changes.Play) -> None:
    s.clock.set(s.clock.now(), speed=20)
    counted, missing = retries.sealed_unsent(s, 8), retries.sealed_unsent(s, 8)
    retries.are_told(s, counted, "saved", "verdicts-come", "in their hour")
    day = counted[0].pending.slot // 24
    for later in range(1, 8):
        for machine in s.all("aggregator") + s.all("ledger"):
            machine.back_up()
        # The steps stay under the day that the ledger may leap, and the last ends in the week's last hours.
        for hour in (9, 21):
            s.clock.set((day + later) * play.DAY + hour * play.HOUR)
            s.expect("time-stays-right", "time follows", lambda: s.witnessed_time() > s.clock.now() - play.HOUR, 30)
        s.releases(f"on day {later}", slot=s.clock.slot() - 1)
        s.clock.set(s.clock.now(), speed=1)
        when = f"on day {later}, after {retries.harm(s, lambda: None)}"
        if 1 < s.clock.slot() // 24 - day <= 7:
            are_proven(s, counted, "saved", when)
            are_proven(s, missing, "refused", when)
        s.well(when)
    s.expect("run-finishes", "the seventh day was checked", lambda: s.clock.slot() // 24 == day + 7)
    s.clock.set(s.clock.now())


SCENARIOS = {
    f"week-away-{seed}": (week_away, {"start_hour": seed * 5 % 20, "days": 10, "length": 4})
    for seed in range(1, 49)
    if play.CORE == "segments"
}
