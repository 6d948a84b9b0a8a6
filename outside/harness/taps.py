"""Seeing inside the TLS between servers, as their operator can: with the keys in their own files."""

import datetime
import hashlib
import json
import ssl
import tempfile
import tomllib
from functools import cache
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def posing_as(folder: Path, role: str, unproved: set[str]) -> ssl.SSLContext:
    """How a proxy answers in the place of the server in `folder`. A caller names the key that it wants proved.

    A name with no key is added to `unproved`: its calls fail, which is a fault that no schedule asked for.
    """
    contexts: dict[str | None, ssl.SSLContext] = {}

    def choose(connection: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: object) -> None:
        if name not in contexts:
            contexts.update(map(proving, seeds(folder, role)))
        if name not in contexts:
            unproved.add(f"{name} at {folder.name}")
        connection.context = contexts.get(name, connection.context)

    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.sni_callback = choose
    return server


def seeds(folder: Path, role: str) -> list[bytes]:
    settings = tomllib.loads((folder / f"{role}.toml").read_text())
    if role == "aggregator":
        settings = json.loads((folder / settings["host"]).read_text())
    if "callers" not in settings:
        return [bytes.fromhex(settings["seed"])]
    derived = [hashlib.sha256(f"tally server key v1\n{caller}".encode()).digest() for caller in settings["callers"]]
    # Whoever asks the ledger which tokens are revoked has it prove the log's key.
    return derived + ([bytes.fromhex(settings["log_seed"])] if role == "ledger" else [])


@cache
def proving(seed: bytes) -> tuple[str, ssl.SSLContext]:
    key = Ed25519PrivateKey.from_private_bytes(seed)
    name = f"{key.public_key().public_bytes_raw()[:8].hex()}.tally.internal"
    leaf = x509.CertificateBuilder(
        issuer_name=x509.Name.from_rfc4514_string(f"CN=Root of {name}"),
        subject_name=x509.Name.from_rfc4514_string(f"CN={name}"),
        public_key=key.public_key(),
        serial_number=1,
        not_valid_before=datetime.datetime(1970, 1, 1),
        not_valid_after=datetime.datetime(4096, 1, 1),
    ).add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), critical=False)
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with tempfile.NamedTemporaryFile(buffering=0) as pem:
        pem.write(secret + leaf.sign(key, None).public_bytes(Encoding.PEM))
        server.load_cert_chain(pem.name)
    return name, server


@cache
def trusting_anyone() -> ssl.SSLContext:
    """For calls to the run's own servers, on loopback."""
    client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
    return client
