"""Blind tokens (section 8). The page's own arithmetic is followed, since that is what is being checked."""

import math
import secrets
from hashlib import sha384
from itertools import accumulate

from .messages import sha256
from .refusal import require

EXPONENT = 65_537
SPKI_BEFORE = bytes.fromhex(
    "30820152 303d 06092a864886f70d01010a 3030 a00d300b0609608648016503040202"
    "a11a3018 06092a864886f70d010108 300b0609608648016503040202 a203020130"
    "0382010f00 3082010a 0282010100"
)
SPKI_AFTER = bytes.fromhex("0203010001")


def is_modulus(modulus):
    return len(modulus) == 256 and modulus[0] >= 0x80 and modulus[-1] % 2 == 1


def runs_offered(day, length):
    """The first days of the runs whose keys an offer for `day` names."""
    return range(day - day % length, day + max(length, 2) + 1, length)


def draw_due_day(run, length, today):
    days = range(max(today, run - length + 1), run - 2)
    return secrets.choice(days) if days else today


def lot(token, day):
    """The token's lot on `day` or, with no token, a random one."""
    if not token:
        return secrets.randbits(64)
    return int.from_bytes(sha256(b"tally lot\n" + token[2:34] + day.to_bytes(4, "little"))[:8], "little")


def picked_key(lot, keys):
    """`keys` gives each id's weight."""
    r = lot % sum(keys.values())
    return next(key for key, so_far in zip(keys, accumulate(keys.values()), strict=True) if so_far > r)


def padded(message, salt):
    h = sha384(bytes(8) + sha384(message).digest() + salt).digest()
    mask = b"".join(sha384(h + counter.to_bytes(4)).digest() for counter in range(5))[:207]
    masked = int.from_bytes(bytes(158) + b"\1" + salt) ^ int.from_bytes(mask)
    return int.from_bytes(masked.to_bytes(207) + h + b"\xbc") % 2**2047


class Blinding:
    """One run's request, and then its token."""

    def __init__(self, modulus, trust_digest, run, nonce=None, salt=None, r=0):
        self.modulus, self.token = modulus, None
        n, key_id = int.from_bytes(modulus), sha256(SPKI_BEFORE + modulus + SPKI_AFTER)
        context = sha256(b"tally token\n" + trust_digest + run.to_bytes(4, "little"))
        challenge = b"\0\2\0\5tally\x20" + context + b"\0\0"
        self.message = b"\0\2" + (nonce or secrets.token_bytes(32)) + sha256(challenge) + key_id
        self.m = padded(self.message, salt or secrets.token_bytes(48))
        require(math.gcd(self.m, n) == 1, "bad-offer", "the issuer's modulus shares a factor")
        while math.gcd(r, n) != 1:
            r = secrets.randbelow(n)
        self.r = r
        self.request = b"\0\2" + key_id[-1:] + (self.m * pow(r, EXPONENT, n) % n).to_bytes(256)

    def finish(self, response):
        n = int.from_bytes(self.modulus)
        signature = int.from_bytes(response) * pow(self.r, -1, n) % n
        require(len(response) == 256 and pow(signature, EXPONENT, n) == self.m, "forged-token")
        self.token = self.message + signature.to_bytes(256)
