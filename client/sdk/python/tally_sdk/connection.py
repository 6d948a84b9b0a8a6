"""Reading a deployment's files, and HTTPS to its servers."""

from __future__ import annotations

import contextlib
import http.client
import os
import random
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from . import exiting, interruption
from .bindings import Deployment, Https, HttpsError, Request, Response, deployment_files

# A request has this long, and a second more for each so many bytes that arrive. So a slow link gets a large file, and a
# server cannot hold a request open by trickling.
_TIMEOUT_SECONDS = 30
_LEAST_BYTES_PER_SECOND = 16 * 1024
# Long enough for the requests of one check-in to share a connection, and too short for a retry to use it.
_IDLE_SECONDS = 10
# A server has this long to take a connection, unless no other is left to try.
_FAILOVER_SECONDS = 3
# A server that has failed a request is tried last for this long. That covers a check-in's retries, and cannot mark the next.
_AVOID_SECONDS = 600
_GOOD = (http.HTTPStatus.OK, http.HTTPStatus.PARTIAL_CONTENT)


def read_deployment(folder: str | os.PathLike[str]) -> Deployment:
    """Reads a copy of a deployment's `public/` folder."""
    return Deployment({name: Path(folder, name).read_text("utf-8", "replace") for name in deployment_files()})


def https(deployment: Deployment) -> Https:
    """HTTPS to the servers at which the phone checks in."""
    return _Connection(deployment.servers(), deployment.authorities(), None)


def issuer(deployment: Deployment, credential: Callable[[], str]) -> Https | None:
    """HTTPS to the issuer, if the deployment has one. `credential` is asked for the account's before each request."""
    addresses = deployment.issuer_addresses()
    return _Connection(addresses, deployment.authorities(), credential) if addresses else None


class _Connection(Https):
    """HTTPS that does not name the phone: it sends no cookie and nothing about the device, and resumes no TLS session.

    It trusts the system's certificate authorities, and the deployment's own.
    """

    def __init__(self, addresses: list[str], authorities: str, credential: Callable[[], str] | None):
        self._addresses, self._credential = addresses, credential
        self._tls = ssl.create_default_context()
        if authorities.strip():
            self._tls.load_verify_locations(cadata=authorities)
        self._lock = threading.Lock()
        self._open: http.client.HTTPSConnection | None = None
        self._last_used = 0.0
        self._address = ""
        self._failed_at: dict[str, float] = {}

    def __del__(self) -> None:
        self._close()

    def send(self, request: Request) -> Response:
        with interruption.deferred():
            return exiting.until_exit(lambda: self._send(request, self._headers(request)))

    def _headers(self, request: Request) -> dict[str, str]:
        headers = {"User-Agent": "tally"}
        if request.body is not None:
            headers["Content-Type"] = request.content_type
        if request.range is not None:
            headers["Range"] = request.range
        if self._credential is not None:
            credential = self._credential().strip()
            # `http.client` would refuse it too, with the credential in its message, and apps log that.
            if not (credential.isascii() and credential.isprintable()):
                raise HttpsError.NotSent("the credential has a line break, or another character that no header can hold")
            headers["Authorization"] = f"Bearer {credential}"
        return headers

    def _send(self, request: Request, headers: dict[str, str]) -> Response:
        with self._lock:
            if time.monotonic() - self._last_used > _IDLE_SECONDS:
                self._close()
            # The first try may have reached the server, even if a second cannot connect.
            may_have_left = False
            while True:
                is_reused = self._open is not None
                try:
                    if not is_reused:
                        self._connect()
                    may_have_left = True
                    return self._exchange(request, headers)
                except (OSError, http.client.HTTPException) as error:
                    self._close()
                    # A server may close a connection after any answer. Every request of Tally's is safe to repeat.
                    if not is_reused or isinstance(error, TimeoutError):
                        self._failed_at[self._address] = time.time()
                        raise (HttpsError.NoResponse if may_have_left else HttpsError.NotSent)(repr(error)) from error
                except BaseException:
                    self._close()
                    raise

    def _connect(self) -> None:
        # By the wall clock, since a monotonic one stands still while the device sleeps.
        failed_at = {address: then for address, then in self._failed_at.items() if abs(time.time() - then) < _AVOID_SECONDS}
        shuffled = random.sample(self._addresses, len(self._addresses))
        *others, last = sorted(shuffled, key=lambda address: failed_at.get(address, 0))
        for address in others:
            with contextlib.suppress(OSError):
                return self._dial(address, _FAILOVER_SECONDS)
        return self._dial(last, _TIMEOUT_SECONDS)

    def _dial(self, address: str, seconds: float) -> None:
        self._close()
        self._address = address
        self._open = http.client.HTTPSConnection(address, timeout=seconds, context=self._tls)
        self._open.connect()
        self._open.sock.settimeout(_TIMEOUT_SECONDS)

    def _exchange(self, request: Request, headers: dict[str, str]) -> Response:
        assert self._open is not None
        body = bytearray()
        with _deadline(self._open.sock, body):
            self._open.request("GET" if request.body is None else "POST", request.path, request.body, headers)
            with self._open.getresponse() as answer:
                # One byte more than Tally takes, so that it sees a response that is too long as too long.
                while part := answer.read(min(_LEAST_BYTES_PER_SECOND, request.max_response_bytes + 1 - len(body))):
                    body += part
                if answer.length and len(body) <= request.max_response_bytes:
                    # Tally would take a body that was cut short for a forgery.
                    raise http.client.IncompleteRead(b"", answer.length)
                can_be_reused = answer.status in _GOOD and not answer.will_close and answer.isclosed()
        if answer.status not in _GOOD:
            self._failed_at[self._address] = time.time()
        if not can_be_reused:
            self._close()
        self._last_used = time.monotonic()
        return Response(status=answer.status, body=bytes(body))

    def _close(self) -> None:
        if self._open is not None:
            self._open.close()
            self._open = None


@contextlib.contextmanager
def _deadline(connection: socket.socket, received: bytearray) -> Iterator[None]:
    """Shuts the connection, and raises `TimeoutError`, if the block outlasts the time that `received` has earned it."""
    began, has_ended, has_expired = time.monotonic(), threading.Event(), threading.Event()

    def watch() -> None:
        while (left := began + _TIMEOUT_SECONDS + len(received) / _LEAST_BYTES_PER_SECOND - time.monotonic()) > 0:
            if has_ended.wait(left):
                return
        has_expired.set()
        with contextlib.suppress(OSError):
            # Beneath TLS, whose state belongs to the thread that is reading.
            socket.socket.shutdown(connection, socket.SHUT_RDWR)

    watcher = threading.Thread(target=watch, daemon=True)
    watcher.start()
    try:
        yield
    finally:
        has_ended.set()
        watcher.join()
        if has_expired.is_set():
            raise TimeoutError("the response came too slowly")
