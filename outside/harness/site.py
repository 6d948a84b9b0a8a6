"""All that a client has: the deployment's public folder, a clock, HTTPS and a record to write."""

import http.client
import json
import os
import ssl
import time
import tomllib
from collections import namedtuple
from functools import cache
from types import SimpleNamespace

from .clock import Clock

TIMEOUT_S = 3

# The status is 0 if no answer came.
Answer = namedtuple("Answer", "status body")


class Site:
    """A run's folder, which holds `deployment/`, `clock.json` and `record/`."""

    def __init__(self, folder):
        self.folder, self.deployment = folder, folder / "deployment"
        self.clock = Clock(folder / "clock.json")

    def trust(self):
        trust = tomllib.loads((self.deployment / "public/trust.toml").read_text())
        endorsers = trust["chip_endorsers"]
        keys = {name: bytes.fromhex(key) for name, key in endorsers["keys"].items()}
        decoded = {
            "vendor": bytes.fromhex(trust["vendor"]),
            "chip_endorsers": SimpleNamespace(quorum=endorsers["quorum"], keys=keys),
        }
        return SimpleNamespace(**trust | trust["ledger"] | decoded)

    def endorsers(self):
        return tomllib.loads((self.deployment / "public/endorsers.toml").read_text())

    def addresses(self, name):
        path = self.deployment / f"public/{name}.txt"
        return path.read_text().split() if path.exists() else []

    def token(self, role):
        return (self.deployment / f"admin/{role}.token").read_text().strip()

    def connect(self, address, timeout_s=TIMEOUT_S):
        return Connection(address, tls(self.deployment / "public/ca.pem"), timeout_s)

    def record(self, event, **facts):
        """Appends one line, in one write, to this process's file. `at` is a clock that all processes share."""
        line = json.dumps({"event": event, "at": time.monotonic(), **facts}, default=bytes.hex)
        os.write(record_file(self.folder, os.getpid()), f"{line}\n".encode())


class Connection:
    def __init__(self, address, context, timeout_s):
        self.address = address
        self.https = http.client.HTTPSConnection(address, timeout=timeout_s, context=context)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.https.close()

    def ask(self, path, body=None, token=None, content_type=None):
        headers = {"Authorization": token and f"Bearer {token}", "Content-Type": content_type}
        try:
            method = "GET" if body is None else "POST"
            self.https.request(method, path, body, {name: value for name, value in headers.items() if value})
            response = self.https.getresponse()
            return Answer(response.status, response.read())
        except (OSError, http.client.HTTPException):
            self.https.close()
            return Answer(0, b"")


@cache
def tls(authority):
    context = ssl.create_default_context(cafile=authority)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


@cache
def record_file(folder, process):
    return os.open(folder / f"record/{process}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
