"""A witness that knows only c2sp.org/tlog-witness. Unlike `litewitness`, it follows a test's clock."""

import hashlib
import threading
from base64 import b64decode, b64encode
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from phone import checkpoints, merkle


class StockWitness(ThreadingHTTPServer):
    def __init__(self, name: str, address: str, now: Callable[[], int]) -> None:
        super().__init__((address, 0), Handler)
        self.name, self.now, self.is_down, self.lock = name, now, False, threading.Lock()
        self.secret, self.latest = Ed25519PrivateKey.generate(), checkpoints.Checkpoint(0, b"", 0)
        public = b"\4" + self.secret.public_key().public_bytes_raw()
        self.key_id = hashlib.sha256(f"{name}\n".encode() + public).digest()[:4]
        self.key = f"{name}+{self.key_id.hex()}+{b64encode(public).decode()}"
        self.url = f"http://{address}:{self.server_port}/"
        # Each request that a stock witness should never get.
        self.strange: list[str] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request: object, client_address: object) -> None:
        """The ledger is often killed in the middle of a request."""

    def add_checkpoint(self, body: str) -> tuple[int, str]:
        head, text, _ = body.split("\n\n")
        (old, *proof), (_, size, root) = head.split("\n"), text.split("\n")
        new = checkpoints.Checkpoint(int(size), b64decode(root), self.now())
        with self.lock:
            if int(old.removeprefix("old ")) > new.size:
                return 400, ""
            if old != f"old {self.latest.size}":
                return 409, f"{self.latest.size}\n"
            if self.latest.size and not merkle.extends(new, self.latest, [b64decode(line) for line in proof]):
                return 422, ""
            self.latest = new
        signature = self.secret.sign(f"cosignature/v1\ntime {new.time}\n{text}\n".encode())
        return 200, f"— {self.name} {b64encode(self.key_id + new.time.to_bytes(8) + signature).decode()}\n"


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: StockWitness

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if (self.command, self.path) != ("POST", "/add-checkpoint") or "Authorization" in self.headers:
            self.server.strange.append(f"{self.command} {self.path}")
            status, text = 404, ""
        else:
            status, text = (503, "") if self.server.is_down else self.server.add_checkpoint(body.decode())
        self.send_response(status)
        self.send_header("Content-Type", "text/x.tlog.size" if status == 409 else "text/plain")
        self.send_header("Content-Length", str(len(text.encode())))
        self.end_headers()
        self.wfile.write(text.encode())

    do_GET = do_POST

    def log_message(self, *_: object) -> None:
        pass
