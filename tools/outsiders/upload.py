"""Seals uploads with the HPKE of `cryptography`, following docs/protocol.md and sharing no code with Tally.

usage: upload.py URL CA_FILE TRUST_DIGEST SLOT RECORD...    (digest and records in hex)

Each record is sealed once and sent twice, and both answers must be the same `saved` receipt.
That HPKE has no exporter, so the receipt's tag is left for the phone in outside/ to check.
This is no phone: it believes the view without checking it.
"""

import io
import ssl
import sys
import time
import urllib.request
from hashlib import sha256

from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PublicKey

SUITE = hpke.Suite(hpke.KEM.MLKEM768_X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_128_GCM)
KEY_ENTRY = 3
PATIENCE_SECONDS = 120


class Postcard(io.BytesIO):
    def number(self):
        byte = self.read(1)[0]
        return byte if byte < 0x80 else byte - 0x80 + (self.number() << 7)

    def bytes(self):
        return self.read(self.number())

    def hashes(self):
        return self.read(32 * self.number())

    def proven_entry(self):
        _index, entry, _proof = self.number(), self.bytes(), self.hashes()
        return entry


def main(url, ca_file, trust_digest, slot, *records):
    tls = ssl.create_default_context(cafile=ca_file)
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))

    def call(path, body=None):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            try:
                return opener.open(url + path, body, PATIENCE_SECONDS).read()
            except urllib.error.HTTPError as error:
                if error.code != 503 or time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    view = Postcard(call("/v1/view/0"))
    _checkpoint, _consistency, offer = view.bytes(), view.hashes(), view.proven_entry()
    entries = [view.proven_entry() for _ in range(view.number())]
    terms = Postcard(next(entry[1:] for entry in entries if entry[0] == KEY_ENTRY))
    public, ml_kem = terms.read(32), MLKEM768PublicKey.from_public_bytes(terms.bytes())
    key = hpke.MLKEM768X25519PublicKey(ml_kem, X25519PublicKey.from_public_bytes(public))

    header = b"\x01" + sha256(b"\x00" + offer).digest() + public + int(slot).to_bytes(4, "little")
    info = b"tally upload\n" + bytes.fromhex(trust_digest) + header
    for record in records:
        upload = header + SUITE.encrypt(bytes.fromhex(record), key, info)
        receipt = call("/v1/upload", upload)
        if len(receipt) != 17 or receipt[0] != 0 or call("/v1/upload", upload) != receipt:
            sys.exit("the answers are not one `saved` receipt")


if __name__ == "__main__":
    main(*sys.argv[1:])
