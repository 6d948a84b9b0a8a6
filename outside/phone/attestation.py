"""Checking a chip's certificate and its report (section 4, *Attestation*)."""

from functools import lru_cache

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec, padding, utils
from cryptography.hazmat.primitives.hashes import SHA384
from cryptography.hazmat.primitives.serialization import load_der_public_key

from .refusal import Refusal, require

AMD = "1.3.6.1.4.1.3704.1."
# By the length of the chip's id: for each byte of a patch level, the component that it holds; and the floors.
COMPONENTS = {8: {0: 9, 1: 1, 2: 2, 3: 3, 7: 8}, 64: {0: 1, 1: 2, 6: 3, 7: 8}}
FLOORS = {8: {8: 9}, 64: {3: 0x18}}


def expand(compact):
    bitmap, words = int.from_bytes(compact[:19], "little"), [compact[at : at + 8] for at in range(19, len(compact), 8)]
    is_whole = len(compact) == 19 + 8 * bitmap.bit_count() and bitmap < 2**148 and all(map(any, words))
    require(is_whole and not bitmap >> 10 & 0xFF, "bad-offer", "a malformed report")
    return b"".join(words.pop(0) if bitmap >> place & 1 else bytes(8) for place in range(148))


def certified(certificate, vendor):
    """The chip's key and extensions."""
    try:
        parsed = x509.load_der_x509_certificate(certificate)
        pss = padding.PSS(padding.MGF1(SHA384()), 48)
        load_der_public_key(vendor).verify(parsed.signature, parsed.tbs_certificate_bytes, pss, SHA384())
    except (ValueError, InvalidSignature) as error:
        raise Refusal("bad-key", "not the vendor's chip") from error
    return parsed.public_key(), {each.oid.dotted_string: each.value.public_bytes() for each in parsed.extensions}


@lru_cache
def measurement(certificate, compact, vendor, trust_digest, data):
    """The build for which the chip vouched for `data`."""
    key, extensions = certified(certificate, vendor)
    report = expand(compact)
    report = report[:0x50] + data + bytes(32) + report[0x90:]

    def number(at, length):
        return int.from_bytes(report[at : at + length], "little")

    require(2 <= number(0, 4) <= 5 and number(0x34, 4) == 1 and number(0x48, 4) < 2, "bad-key", "an unknown format")
    try:
        signature = utils.encode_dss_signature(number(0x2A0, 72), number(0x2E8, 1184 - 0x2E8))
        key.verify(signature, report[:0x2A0], ec.ECDSA(SHA384()))
    except InvalidSignature as error:
        raise Refusal("bad-key", "not the chip's report") from error

    chip = extensions[AMD + "4"]
    require(report[0x1A0:0x1E0] == chip.ljust(64, b"\0"), "bad-key", "another chip's id")
    for place, component in COMPONENTS[len(chip)].items():
        require(report[0x180 + place] == extensions[f"{AMD}3.{component}"][-1], "bad-key", "another patch level")
        least = min(report[at + place] for at in (0x38, 0x180, 0x1E0, 0x1F0))
        require(least >= FLOORS[len(chip)].get(component, 0), "bad-key", "old firmware")
    is_emulated = x509.load_der_x509_certificate(certificate).issuer.rfc4514_string() == "CN=SEV-Emulated"
    is_mitigated = number(0x1F8, 8) and number(0x200, 8) if number(0, 4) == 5 else is_emulated
    require(is_mitigated and number(0x40, 8) >> 5 & 1, "bad-key", "no mitigations")
    policy = number(8, 8)
    require(not policy >> 18 & 3 and policy >> 24 & 1 and number(0x30, 4) == 0, "bad-key", "its host can read it")
    require(report[0xC0:0xE0] == trust_digest, "bad-key", "another trust configuration")
    return report[0x90:0xB0]
