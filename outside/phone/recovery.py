"""The recovery secret, and the requests that follow from it (section 8)."""

import hmac
import math
import secrets
from dataclasses import dataclass, field
from itertools import count, islice

from . import tokens
from .messages import sha256


@dataclass
class Vault:
    """What a device keeps through a reinstall."""

    secret: bytes = field(default_factory=lambda: secrets.token_bytes(32))
    holder: bytes | None = None
    last_day: int = -1


def blinding(secret: bytes, modulus: bytes, trust_digest: bytes, run: int) -> tokens.Blinding:
    key_id, n = sha256(tokens.SPKI_BEFORE + modulus + tokens.SPKI_AFTER), int.from_bytes(modulus)
    label = sha256(b"tally recovery v1\n" + trust_digest + run.to_bytes(4, "little") + key_id)
    stream = (byte for block in count() for byte in hmac.digest(secret, label + block.to_bytes(4, "little"), "sha256"))
    nonce, salt = bytes(islice(stream, 32)), bytes(islice(stream, 48))
    candidates = (int.from_bytes(islice(stream, 256), "little") for _ in count())
    r = next(it for it in candidates if it < n and math.gcd(it, n) == 1)
    return tokens.Blinding(modulus, trust_digest, run, nonce, salt, r)
