"""Sealing an upload, and reading its receipt (section 7)."""

from collections import namedtuple
from hashlib import sha3_256
from types import SimpleNamespace

from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from pyhpke import CipherSuite

from .messages import decode_entry
from .oblivious import SUITE as CLASSICAL
from .postcard import Malformed
from .refusal import Refusal

LABEL = bytes.fromhex("5c2e2f2f5e5c")

# `receipts` maps each of the three genuine receipts to its meaning.
Upload = namedtuple("Upload", "body slot receipts")


class XWing:
    """MLKEM768-X25519, as a KEM for pyhpke, which lacks it. The HPKE of `cryptography` has it, but no exporter."""

    id = SimpleNamespace(value=0x647A)

    def encap(self, key, _sender, chosen):
        """A test may choose the ML-KEM secret, its ciphertext and the ephemeral X25519 key."""
        fresh = *MLKEM768PublicKey.from_public_bytes(key.ml_kem).encapsulate(), X25519PrivateKey.generate()
        ml_kem_secret, ciphertext, ephemeral = chosen or fresh
        agreed = ephemeral.exchange(X25519PublicKey.from_public_bytes(key.public))
        public = ephemeral.public_key().public_bytes_raw()
        return sha3_256(ml_kem_secret + agreed + public + key.public + LABEL).digest(), ciphertext + public


HYBRID = CipherSuite(XWing(), CLASSICAL.kdf, CLASSICAL.aead)


def seal(trust_digest, offer_id, key, slot, message, chosen=None):
    header = b"\1" + offer_id + key.public + slot.to_bytes(4, "little")
    try:
        enc, context = HYBRID.create_sender_context(key, b"tally upload\n" + trust_digest + header, eks=chosen)
    except ValueError as error:
        raise Refusal("bad-offer", "an invalid key") from error
    meanings = enumerate(["saved", "closed", "refused"])
    receipts = {bytes([tag]) + context.export(meaning.encode(), 16): meaning for tag, meaning in meanings}
    return Upload(header + enc + context.seal(message), slot, receipts)


def has_expired(upload, now):
    return now // 86_400 > upload.slot // 24 + 1


def is_closed_by(upload, entry):
    """Whether the entry says that the upload's key can give no verdict for its slot."""
    try:
        kind, close = decode_entry(entry)
    except Malformed:
        return False
    if kind != "close" or close.key != upload.body[33:65]:
        return False
    return upload.slot in close.slots and close.closing.kind != "frozen"
