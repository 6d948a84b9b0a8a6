"""P1: what a slot holds is fixed in the ledger before it is counted. A segment's name begins with its first slot."""

import math
from collections.abc import Iterator

from .record import Record, grouped
from .rules import EXCUSED, rule


@rule("P1")
def slots_finish_before_their_count(record: Record) -> Iterator[tuple[bool, str]]:
    """The floor must be above the slot, and every segment that could hold it must be sealed."""
    floors, opens = record.segments("floor"), record.segments("open")
    sealed_at = {seal.value.segment: seal.index for seal in reversed(record.segments("seal"))}
    for close in record.entries("close"):
        for slot in close.value.slots if close.value.closing.kind == "frozen" else []:
            is_passed = any(floor.index < close.index and floor.value > slot for floor in floors)
            holders = [it.value.segment for it in opens if it.value.segment[0] <= slot]
            is_sealed = all(sealed_at.get(segment, math.inf) < close.index for segment in holders)
            yield is_passed and is_sealed, f"slot {slot} was counted at entry {close.index}, before it was finished"


@rule("P1")
def seals_cover_their_marks(record: Record) -> Iterator[tuple[object, str]]:
    """No schedule here harms two keepers' disks at once, so not even a disaster of the stores excuses a short seal."""
    marks = grouped(record.segments("mark"), lambda mark: mark.value.segment)
    for seal in record.segments("seal"):
        tip, marked = seal.value.tip, [mark.value.tip for mark in marks[seal.value.segment]]
        covers = tip is not None and all((it.ballot, it.length) <= (tip.ballot, tip.length) for it in marked)
        is_forgotten = tip is None and bool(record.lost_triples)
        yield covers or is_forgotten and EXCUSED, f"entry {seal.index} seals at {tip}, after the marks {marked}"
