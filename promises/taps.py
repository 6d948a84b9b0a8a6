"""Seeing inside the TLS between the ledger and a witness, with the witness's own key, so as to hold single requests."""

import datetime
import ssl
import tomllib
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def before_witness(folder: Path) -> tuple[ssl.SSLContext, ssl.SSLContext]:
    """How a proxy answers in the place of the witness in `folder`, and how it calls that witness."""
    seed = tomllib.loads((folder / "witness.toml").read_text())["seed"]
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed))
    name = f"{key.public_key().public_bytes_raw()[:8].hex()}.tally.internal"
    leaf = x509.CertificateBuilder(
        issuer_name=x509.Name.from_rfc4514_string(f"CN=Root of {name}"),
        subject_name=x509.Name.from_rfc4514_string(f"CN={name}"),
        public_key=key.public_key(),
        serial_number=1,
        not_valid_before=datetime.datetime(1975, 1, 1),
        not_valid_after=datetime.datetime(4096, 1, 1),
    ).add_extension(x509.SubjectAlternativeName([x509.DNSName(name)]), critical=False)
    secret = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    (folder / "tap.pem").write_bytes(secret + leaf.sign(key, None).public_bytes(Encoding.PEM))
    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.load_cert_chain(folder / "tap.pem")
    return server, trusting_anyone()


def trusting_anyone() -> ssl.SSLContext:
    """For calls to the run's own servers, on loopback."""
    client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
    return client
