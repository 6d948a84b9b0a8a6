#!/usr/bin/env python3
"""The gateway refuses requests that RFC 9292 and RFC 9110 allow. `control` sends their usual forms. Needs the package
`cryptography`.
"""

import contextlib
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

TALLY = str(Path(os.environ.get("TALLY_BIN", "target/release"), "tally").resolve())
CONTROL = sys.argv[1:] == ["control"]
ENV = {
    k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy") and k not in ("TALLY_DIR", "TALLY_TOKEN")
}


def tally(*args, check=True, **how):
    how = {"stdout": subprocess.PIPE, "env": ENV} | how
    done = subprocess.run([TALLY, *map(str, args)], stderr=subprocess.PIPE, text=True, timeout=120, **how)
    if check and done.returncode:
        raise RuntimeError(f"tally {args}: {done.stderr}")
    return done


import random
import socket
import time


def free_ports(count):
    """The first of so many free ports in a row."""
    for first in random.sample(range(21000, 21960, 40), 24):
        with contextlib.ExitStack() as held, contextlib.suppress(OSError):
            for port in range(first, first + count):
                held.enter_context(socket.create_server(("127.0.0.1", port)))
            return first
    raise RuntimeError("no free ports")


def until(test, seconds, what):
    deadline = time.monotonic() + seconds
    while not (found := test()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"gave up waiting for {what}")
        time.sleep(0.5)
    return found


@contextlib.contextmanager
def running(command, log, env=ENV):
    with open(log, "ab") as out:
        process = subprocess.Popen(command, stdout=out, stderr=out, env=env, start_new_session=True)
    try:
        yield process
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(25)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, 9)
        process.wait()


def init(core="raft"):
    """Makes ./tally-local, and returns a spare port."""
    port, text = free_ports(40), 'name = "trial"\n'
    roles = ["front", "relay", "issuer"] + ["witness"] * 4 + ["ledger"] * 3 + ["aggregator"] * 3
    for at, role in enumerate(roles):
        more = f', group = 0, core = "{core}"' if role == "aggregator" else ""
        name = f"{role}-{roles[: at + 1].count(role)}"
        text += f'[[machine]]\nname = "{name}"\naddress = "127.0.0.1"\n{role} = {{ port = {port + 3 * at}{more} }}\n'
    Path("topology.toml").write_text(text)
    tally("init", "--topology", "topology.toml")
    return port + 39


@contextlib.contextmanager
def cluster(env=ENV):
    with running([TALLY, "up"], "up.log", env):
        until(lambda: tally("build", "publish", "--commit", "0" * 40, check=False).returncode == 0, 120, "the ledger")
        until(lambda: tally("status", check=False).returncode == 0, 120, "tally status")
        yield


import hmac
import http.client
import ssl


def call(body=None, media_type=None):
    tls = ssl.create_default_context(cafile="tally-local/public/ca.pem")
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    address = Path("tally-local/public/fronts.txt").read_text().split()[0]
    with contextlib.closing(http.client.HTTPSConnection(address, context=tls, timeout=10)) as front:
        front.request(
            "POST" if body else "GET", "/.well-known/ohttp-gateway", body, {"Content-Type": media_type} if body else {}
        )
        return (answer := front.getresponse()).status, answer.read()


def status(config, message, media_type):
    """The status of an encapsulated request, by RFC 9458 and RFC 9180."""
    from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
    from cryptography.hazmat.primitives.ciphers.aead import AESGCM

    def mac(key, data):
        return hmac.digest(key, data, "sha256")

    def extract(suite, salt, label, data):
        return mac(salt, b"HPKE-v1" + suite + label + data)

    def expand(suite, key, label, info, n):
        return mac(key, bytes([0, n]) + b"HPKE-v1" + suite + label + info + b"\1")[:n]

    header, theirs, ours = config[:3] + b"\0\1\0\1", config[3:35], X25519PrivateKey.generate()
    public, kem, suite = ours.public_key().public_bytes_raw(), b"KEM\0\x20", b"HPKE" + header[1:]
    shared = extract(kem, b"", b"eae_prk", ours.exchange(X25519PublicKey.from_public_bytes(theirs)))
    secret = extract(suite, expand(kem, shared, b"shared_secret", public + theirs, 32), b"secret", b"")
    context = (
        b"\0"
        + extract(suite, b"", b"psk_id_hash", b"")
        + extract(suite, b"", b"info_hash", b"message/bhttp request\0" + header)
    )
    key, nonce, exporter = (
        expand(suite, secret, it, context, n) for it, n in [(b"key", 16), (b"base_nonce", 12), (b"exp", 32)]
    )
    outer, body = call(header + public + AESGCM(key).encrypt(nonce, message, None), media_type)
    if outer != 200:
        return outer
    reply = mac(public + body[:16], expand(suite, exporter, b"sec", b"message/bhttp response", 16))
    return (
        int.from_bytes(
            AESGCM(mac(reply, b"key\1")[:16]).decrypt(mac(reply, b"nonce\1")[:12], body[16:], None)[1:3], "big"
        )
        & 0x3FFF
    )


def main():
    init()
    with cluster():
        config = until(lambda: (it := call())[0] == 200 and it[1][2:], 60, "the gateway's key")
        # Of indeterminate length, with an empty section of headers. Empty content and trailers are a zero each.
        request, usual = b"\2\3GET\5https\5tally\x0a/v1/view/0\0", "message/ohttp-req"
        assert status(config, request + b"\0\0", usual) == 200
        found = {
            "with no trailers": status(config, request + (b"\0\0" if CONTROL else b"\0"), usual),
            "with no content or trailers": status(config, request + (b"\0\0" if CONTROL else b""), usual),
            "the media type in another case": status(
                config, request + b"\0\0", usual if CONTROL else "Message/OHTTP-req"
            ),
        }
        print(found)
        return set(found.values()) != {200}


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder:
            os.chdir(folder)
            shows = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("The bug shows." if shows else "Tally behaves rightly.")
    sys.exit(1 if shows else 0)
