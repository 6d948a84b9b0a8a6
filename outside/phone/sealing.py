"""Sealing an upload, and reading its receipt (section 7)."""

from collections import namedtuple

from pyhpke import AEADId, CipherSuite, KDFId, KEMId

from .refusal import Refusal

SUITE = CipherSuite.new(KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.AES128_GCM)

# `receipts` maps each of the three genuine receipts to its meaning.
Upload = namedtuple("Upload", "body slot receipts")


def sender(public, info, ephemeral=None):
    try:
        return SUITE.create_sender_context(SUITE.kem.deserialize_public_key(public), info, eks=ephemeral)
    except ValueError as error:
        raise Refusal("bad-offer", "a key of low order") from error


def has_low_order(public):
    try:
        sender(public, b"")
    except Refusal:
        return True
    return False


def seal(trust_digest, offer_id, public, slot, message, ephemeral=None):
    header = b"\1" + offer_id + public + slot.to_bytes(4, "little")
    enc, context = sender(public, b"tally upload\n" + trust_digest + header, ephemeral)
    meanings = enumerate(["saved", "closed", "refused"])
    receipts = {bytes([tag]) + context.export(meaning.encode(), 16): meaning for tag, meaning in meanings}
    return Upload(header + enc + context.seal(message), slot, receipts)


def has_expired(upload, now):
    return now >= (upload.slot + 25) * 3600
