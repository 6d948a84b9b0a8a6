"""An upload by Oblivious HTTP (section 9)."""

import io

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from pyhpke import AEADId, CipherSuite, KDFId, KEMId

from .postcard import Malformed, take
from .refusal import Refusal

PATH, CONTENT_TYPE = "/.well-known/ohttp-gateway", "message/ohttp-req"
SUITE = CipherSuite.new(KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.AES128_GCM)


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


def prefixed(data):
    length = len(data)
    width = 0 if length < 2**6 else 1 if length < 2**14 else 2
    return (width << (8 << width) - 2 | length).to_bytes(1 << width) + data


def read_varint(stream):
    first = take(stream, 1)[0]
    return int.from_bytes(bytes([first & 0x3F]) + take(stream, (1 << (first >> 6)) - 1))


def inner_request(upload):
    control = b"".join(map(prefixed, [b"POST", b"https", b"tally", b"/v1/upload"]))
    return b"\0" + control + b"\0" + prefixed(upload) + b"\0"


def inner_answer(answer):
    """Its status and body."""
    stream = io.BytesIO(answer)
    if take(stream, 1) != b"\1":
        raise Malformed("not an answer")
    status = read_varint(stream)
    take(stream, read_varint(stream))
    return status, take(stream, read_varint(stream))


class Encapsulation:
    """One attempt's `request`, and what opens the response to it."""

    def __init__(self, gateway, inner, key_id=None, ephemeral=None):
        head = (key_id or gateway[:1]) + bytes.fromhex("0020 0001 0001")
        self.enc, self.context = sender(gateway, b"message/bhttp request\0" + head, ephemeral)
        self.request = head + self.enc + self.context.seal(inner)

    def open(self, response):
        prk = SUITE.kdf.extract(self.enc + response[:16], self.context.export(b"message/bhttp response", 16))
        key, nonce = SUITE.kdf.expand(prk, b"key", 16), SUITE.kdf.expand(prk, b"nonce", 12)
        try:
            return AESGCM(key).decrypt(nonce, response[16:], None)
        except InvalidTag as error:
            raise Malformed("not the gateway's response") from error
