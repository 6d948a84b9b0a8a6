"""The messages of section 1. `Slots` become ranges."""

import hashlib
from fractions import Fraction
from functools import lru_cache

from . import postcard
from .postcard import B32, B64, BOOL, BYTES, F64, I64, NOTHING, STRING, U8, U32, U64
from .postcard import choice, converted, fields, fixed, list_of, map_of, optional, set_of, tuple_of


def sha256(data):
    return hashlib.sha256(data).digest()


def entry_id(entry):
    return sha256(b"\0" + entry)


def days_touched(slots):
    return slots[-1] // 24 - slots[0] // 24 + 1 if slots else 0


def proper_fraction(pair):
    if not 0 < pair[0] <= pair[1]:
        raise postcard.Malformed("a share is above 0 and at most 1")
    return Fraction(*pair)


def weights_by_id(pairs):
    if not all(weight for _, weight in pairs):
        raise postcard.Malformed("a weight is not 0")
    return dict(pairs)


def subject(pair):
    if pair[0] not in (BUILD, CHIP):
        raise postcard.Malformed("a subject is a build or a chip")
    return tuple(pair)


SLOTS = converted(tuple_of(U32, U32), lambda ends: range(*ends), lambda slots: (slots.start, slots.stop))
FRACTION = converted(tuple_of(U32, U32), proper_fraction, Fraction.as_integer_ratio)
IDS = list_of(B32)

LISTED = fields(blob=B32, count=U64, bytes=U64)
DOMAIN = choice(names=list_of(STRING), range=fields(first=I64, count=U64), listed=LISTED, opaque=NOTHING)
CALIBRATION = fields(variances=list_of(U64), gate=U64, threshold=U64)
JOB = fields(
    name=STRING,
    question=STRING,
    notes=STRING,
    dimensions=list_of(fields(column=STRING, domain=DOMAIN)),
    counters=list_of(fields(name=STRING, cap=U32)),
    max_cohorts=U32,
    k=U64,
    slots=SLOTS,
    budget=optional(fields(epsilon=F64, delta=F64)),
    releases=list_of(fields(length=U32, share=FRACTION, calibrations=map_of(U32, CALIBRATION))),
)

KEY_TERMS = fields(public=B32, ml_kem=BYTES, group=U32, slots=SLOTS, readers=set_of(B32))
# In the offer's order. One that repeats an id does not encode to the same bytes, and so is refused.
KEYS = converted(list_of(tuple_of(B32, U8)), weights_by_id, dict.items)
OFFER = fields(
    serial=U64,
    slots=SLOTS,
    builds=IDS,
    endorsements=IDS,
    keys=KEYS,
    jobs=IDS,
    models=IDS,
    gateway=optional(B32),
    issuers=list_of(BYTES),
)
# A subject is its kind and its hash, and sorts as that pair does.
BUILD, CHIP = 0, 1
ENDORSEMENT_TERMS = fields(
    endorser=B32, subjects=set_of(converted(tuple_of(U32, B32), subject, tuple)), first_day=U32, last_day=U32
)
CLOSING = choice(frozen=fields(mark=B32, uploads=U64), lost=NOTHING, unused=NOTHING)
ENTRY = choice(
    build=fields(measurement=B32, commit=STRING, compilers=list_of(STRING)),
    model=fields(version=U32, files=map_of(STRING, B32)),
    job=JOB,
    key=fields(terms=KEY_TERMS, chip=B32, report=BYTES),
    offer=OFFER,
    close=fields(key=B32, slots=SLOTS, closing=CLOSING),
    release=fields(job=B32, slots=SLOTS, share=FRACTION, numbers=B32, is_too_large=BOOL),
    watermark=fields(group=U32, generation=fixed(16), batches=fixed(8)),
    endorsement=fields(terms=ENDORSEMENT_TERMS, signature=B64),
    chip=BYTES,
    nonce=B32,
    withdrawal=choice(drained=U32, retired=B32, revoked=B32),
    config=fields(format=U32, previous=optional(B32), ciphertext=BYTES),
)

TRUST = fields(
    deployment=STRING,
    no_noise_jobs=BOOL,
    days_per_token=U8,
    vendor=BYTES,
    chip_endorsers=fields(quorum=U64, keys=map_of(STRING, B32)),
    log=STRING,
    witnesses=list_of(STRING),
    quorum=U64,
)
PROVEN_ENTRY = fields(index=U64, entry=BYTES, proof=IDS)
VIEW = fields(checkpoint=STRING, consistency=IDS, offer=PROVEN_ENTRY, entries=list_of(PROVEN_ENTRY))
COHORT = converted(
    tuple_of(U64, U64, U64, U64),
    lambda words: words[0] << 192 | words[1] << 128 | words[2] << 64 | words[3],
    lambda key: tuple((key >> shift) % 2**64 for shift in (192, 128, 64, 0)),
)
NUMBERS = dict(salt=B32, job=B32, slots=SLOTS, rows=list_of(tuple_of(COHORT, list_of(I64))))
ATTESTED = dict(keys=B32, builds=set_of(B32), is_too_large=BOOL, raised_by=U64)
# An AttestedRelease, with the fields of its parts side by side.
RELEASE = fields(**NUMBERS, **ATTESTED, certificate=BYTES, report=BYTES)
NAMES = list_of(STRING)


@lru_cache(maxsize=4096)
def decode_entry(entry):
    """The phones of one process share the result, so nobody may change it."""
    if len(entry) > 65_535:
        raise postcard.Malformed("an entry has at most 65,535 bytes")
    return postcard.decode(ENTRY, entry)


def vacated_by(key_id):
    """The group that has left this place of an offer, or None if the id names a key."""
    return int.from_bytes(key_id[28:]) if key_id[:28] == bytes(28) else None
