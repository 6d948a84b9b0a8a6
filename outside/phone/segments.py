"""The ledger's records of segments (lib/segment/README.md). Phones pass over these, and auditors read them."""

from functools import lru_cache

from . import postcard
from .messages import ENTRY, decode_entry
from .postcard import B32, U8, U32, U64, Chosen, choice, fields, fixed, list_of, optional

PREFIX = b"tally segments\n\1"

SEGMENT = postcard.tuple_of(U32, fixed(16))
TIP = fields(ballot=postcard.tuple_of(U64, U64), length=U64, hash=B32, slot=U64)
RECORD = choice(
    open=fields(segment=SEGMENT, node=U32, writer=U64, stores=list_of(U32), copies=U8, keepers=list_of(optional(U64))),
    seal=fields(segment=SEGMENT, tip=optional(TIP)),
    mark=fields(segment=SEGMENT, tip=TIP),
    floor=U32,
)
ROUND = fields(present=U32, records=list_of(RECORD))


@lru_cache(maxsize=1 << 16)
def read_any_entry(entry: bytes) -> Chosen:
    """Callers share the result, so nobody may change it."""
    if entry.startswith(PREFIX):
        return Chosen("segments", postcard.decode(ROUND, entry.removeprefix(PREFIX)))
    return Chosen(*decode_entry(entry))


def write_any_entry(entry: Chosen) -> bytes:
    return bytes(PREFIX + ROUND.write(entry.value) if entry.kind == "segments" else ENTRY.write(entry))
