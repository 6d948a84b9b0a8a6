"""Signed notes and witnessed time (section 3)."""

import re
from base64 import b64decode
from collections import namedtuple
from functools import lru_cache

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .refusal import Refusal, require

Checkpoint = namedtuple("Checkpoint", "size root time")
NOTE = re.compile(r"(([^\n]+)\n(0|[1-9][0-9]*)\n([^\n]+)\n)\n((?:— \S+ \S+\n){1,32})")


@lru_cache(maxsize=4096)
def is_signed(public, signature, message):
    try:
        Ed25519PublicKey.from_public_bytes(public).verify(signature, message)
    except InvalidSignature:
        return False
    return True


def parse_key(text):
    name, key_id, key = text.split("+", 2)
    return (name, bytes.fromhex(key_id)), b64decode(key)[1:]


def unbase64(text):
    try:
        return b64decode(text, validate=True)
    except ValueError as error:
        raise Refusal("unwitnessed", "not base64") from error


def witnessed(note, trust):
    """The checkpoint of a note that the log and a quorum of witnesses signed."""
    parts = NOTE.fullmatch(note)
    require(parts and len(note.encode()) <= 65_536, "unwitnessed", "not a note")
    text, origin, size, root, lines = parts.groups()
    log, log_key = parse_key(trust.log)
    require(origin == log[0] and len(unbase64(root)) == 32, "unwitnessed", "not this log's checkpoint")
    witnesses = dict(map(parse_key, trust.witnesses))
    by_log, times = False, {}
    for line in lines.splitlines():
        _, name, encoded = line.split(" ")
        signer, signature = (name, unbase64(encoded)[:4]), unbase64(encoded)[4:]
        if signer == log:
            require(is_signed(log_key, signature, text.encode()), "unwitnessed", "the log's signature is false")
            by_log = True
        elif signer in witnesses:
            time = int.from_bytes(signature[:8])
            message = f"cosignature/v1\ntime {time}\n{text}".encode()
            genuine = 0 < time < 2**63 and is_signed(witnesses[signer], signature[8:], message)
            require(genuine, "unwitnessed", f"{name}'s signature is false")
            times[signer] = min(time, times.get(signer, time))
    require(by_log and len(times) >= trust.quorum, "unwitnessed", "too few signatures")
    return Checkpoint(int(size), unbase64(root), sorted(times.values())[(len(times) - 1) // 2])
