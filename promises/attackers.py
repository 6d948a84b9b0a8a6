"""Callers who try to make a server hold memory, connections or a lock. Each runs in a process of its own, for loaded.py.

An attack is a generator, and yields what became of each try. It dials from eight addresses that no phone or server uses.
"""

import contextlib
import hashlib
import itertools
import json
import os
import random
import re
import socket
import ssl
import struct
import time
from collections import Counter

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

GREETING = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
OPENING = "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS"


def dial(site, address, protocol=None):
    host, port = address.split(":")
    plain = socket.create_connection((host, int(port)), timeout=3, source_address=(f"127.0.2.{random.randint(1, 8)}", 0))
    if not protocol:
        return plain
    if protocol == "witness":
        anyone = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        anyone.check_hostname, anyone.verify_mode = False, ssl.CERT_NONE
        return anyone.wrap_socket(plain)
    context = site.__dict__.setdefault("contexts", {}).get(protocol)
    if not context:
        context = site.contexts[protocol] = ssl.create_default_context(cafile=site.deployment / "public/ca.pem")
        context.set_alpn_protocols([protocol])
    return context.wrap_socket(plain, server_hostname=host)


def call(site, path, body=None, role=None, front=0):
    with site.connect(site.addresses("fronts")[front], timeout_s=20) as connection:
        return connection.ask(path, json.dumps(body).encode() if isinstance(body, dict) else body, role and site.token(role))


def entries(site):
    size, found = int(call(site, "/log/checkpoint").body.split(b"\n")[1]), []
    for tile in range((size + 255) // 256):
        bundle = call(site, f"/log/tile/entries/{tile:03}" + f".p/{size % 256}" * (tile == size // 256)).body
        while bundle:
            end = 2 + int.from_bytes(bundle[:2], "big")
            found.append(bundle[2:end])
            bundle = bundle[end:]
    return found


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def frame(kind, flags, stream, payload=b""):
    """One frame of HTTP/2."""
    return struct.pack(">I", len(payload))[1:] + bytes([kind, flags]) + struct.pack(">I", stream) + payload


def crowd(site, addresses, protocol, requests, count, hold_s):
    """Opens `count` connections to each address, sends on each, reads nothing, and closes them all after `hold_s`. Then again."""
    while True:
        with contextlib.ExitStack() as held:
            for address in addresses * count:
                try:
                    held.enter_context(dial(site, address, protocol)).sendall(requests(address))
                    yield "sent"
                except OSError:
                    yield "turned away"
            for _ in range(10 * hold_s):
                time.sleep(0.1)
                yield None


def untaken(path):
    """An HTTP/2 conversation that asks for `path` 256 times, and lets no byte of any answer through."""
    length = bytes([len(path)]) if len(path) < 127 else b"\x7f" + varint(len(path) - 127)
    greeting = GREETING + frame(4, 0, 0, struct.pack(">HI", 4, 0)) + frame(4, 1, 0)
    first = frame(1, 5, 1, b"\x82\x87\x44" + length + path.encode())
    return greeting + first + b"".join(frame(1, 5, stream, b"\x82\x87\xbe") for stream in range(3, 512, 2))


def untaken_answers(site):
    """X2, at every relay and every front."""
    log, relays = entries(site), site.addresses("relays")
    longest = hashlib.sha256(b"\0" + max(log, key=len)).hexdigest()
    at_relay, at_front = untaken(f"/v1/entry/{longest}/{len(log)}"), untaken(f"/v1/entry/{longest}/{'%01' * 1300}")
    yield from crowd(site, relays + site.addresses("fronts"), "h2", lambda to: at_relay if to in relays else at_front, 1000, 3)


def untaken_blobs(site):
    """X2 over HTTP/1.1, with more blobs than a front keeps in memory."""
    blobs = []
    while len(blobs) < 5:
        status, body = call(site, "/api/files", os.urandom(54 << 20), "publisher")
        blobs += [json.loads(body)["hash"]] if status == 200 else []
        yield f"a file got {status}"
    request = lambda _: f"GET /v1/blobs/{random.choice(blobs)} HTTP/1.1\r\nHost: front\r\n\r\n".encode()
    yield from crowd(site, site.addresses("fronts") + site.addresses("relays"), "http/1.1", request, 60, 5)


def unfinished_requests(site):
    """Uploads and requests for tokens whose bodies never come."""
    issuer = site.addresses("issuer")
    request = lambda to: b"POST %s HTTP/1.1\r\nHost: it\r\nContent-Length: 200\r\n\r\n." % (b"/v1/tokens/1" if to in issuer else b"/v1/upload")
    yield from crowd(site, site.addresses("relays") + issuer, "http/1.1", request, 1000, 8)


def repeated_endorsements(site):
    """X9. Strangers send a logged endorsement again."""
    listed = call(site, "/api/endorsements").body
    endorsement = next(entry[1:] for entry in entries(site) if listed[1:].startswith(entry[1:]))
    requests = GREETING + frame(4, 0, 0) + frame(4, 1, 0)
    for stream in range(1, 500, 2):
        requests += frame(1, 4, stream, b"\x83\x87" + (b"\x44\x11/api/endorsements" if stream == 1 else b"\xbe")) + frame(0, 1, stream, endorsement)
    yield from crowd(site, site.addresses("fronts"), "h2", lambda _: requests, 40, 4)


def witness_bursts(site):
    """G1, at two witnesses at once. Their own public checkpoints are all that a stranger needs."""
    host, public = site.addresses("fronts")[0].split(":")[0], site.deployment / "public"
    origin = re.search(r"log (\S+?)\+", (public / "policy.txt").read_text())[1]
    struck, renewals = [f"{host}:{port}" for port in re.findall(r"port = (\d+)", (public / "witnesses.toml").read_text())[:2]], {}
    for address in struck:
        with dial(site, address) as link:
            link.sendall(f"GET /{hashlib.sha256(origin.encode()).hexdigest()}/checkpoint HTTP/1.1\r\nHost: w\r\nConnection: close\r\n\r\n".encode())
            note = link.makefile("rb").read().split(b"\r\n\r\n", 1)[1]
        body = b"old " + note.split(b"\n")[1] + b"\n\n" + note
        renewals[address] = b"POST /add-checkpoint HTTP/1.1\r\nHost: w\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
    yield from crowd(site, struck, "witness", lambda to: random.choice([renewals[to], b"GET /readyz HTTP/1.1\r\nHost: w\r\n\r\n"]) * 4, 2000, 1)


def growing_sql(site):
    """X1. A reader's 1.4 kB of SQL, which would take a thousand gigabytes to write out."""
    value = "model_version"
    for _ in range(9):
        value = f"CASE {value}{' WHEN 1 THEN 1' * 10} END"
    query = {"name": "x", "sql": f"{OPENING} (epsilon = 1) COUNT(*) AS n FROM warnings WHERE {value} = 1"}
    for front in itertools.cycle([0, 1]):
        yield call(site, "/api/sql/plan", query, "reader", front).status
        time.sleep(0.01)


def long_lists(site):
    """X4. An engineer makes a job of very many releases, which begins after the run, and a reader lists them again and again."""
    test = "model_version IN (" + ",".join(["1"] * 4000) + ")"
    for term in range(4):
        start = time.strftime("%Y-%m-%d", time.gmtime(time.time() + (9 + 399 * term) * 86_400))
        sql = f"{OPENING} (epsilon = 0.5, days = 399, releases = '1h, 2h, 3h, 4h', start = '{start}') COUNT(*) AS n FROM check_ins WHERE {test}"
        yield f"a job got {call(site, '/api/sql/jobs', {'name': 'long', 'sql': sql}, 'engineer').status}"
    for front in itertools.cycle([0, 1]):
        yield call(site, "/api/jobs/long/releases", role="reader", front=front).status


def endless_endorsements(site):
    """G5. One endorser vouches for builds that do not exist, 62 kB at a time."""
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(re.search(r'"(\w{64})"', (site.deployment / "admin/trial-endorsers.toml").read_text())[1]))
    trust = hashlib.sha256((site.deployment / "machines/aggregator-0-1/aggregator-trust.bin").read_bytes()).digest()
    builds = varint(1900) + b"".join(b"\0" + number.to_bytes(32, "big") for number in range(1900))
    for day in itertools.count(int(time.time()) // 86_400):
        terms = key.public_key().public_bytes_raw() + builds + varint(day) * 2
        yield call(site, "/api/endorsements", terms + key.sign(b"tally endorsement v1\n" + trust + terms), front=day % 2).status
        time.sleep(0.01)


def attack(site, how, seconds):
    end, outcomes = time.monotonic() + seconds, Counter()
    for outcome in how(site):
        outcomes[outcome] += 1
        if time.monotonic() > end:
            break
    del outcomes[None]
    print(f"        {how.__name__}: {dict(outcomes)}", flush=True)
