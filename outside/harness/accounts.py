"""An account service for the issuer, as docs/tokens.md describes. The credential `ACCOUNT/DEVICE` is ACCOUNT's."""

import re
import threading
from functools import cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PREFIX = "account-of-a-person-"


class Service(ThreadingHTTPServer):
    request_queue_size = 256

    def handle_error(self, request, address):
        """The issuer is often killed in the middle of a request."""


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_GET(self):
        account = re.fullmatch(rf"Bearer ({PREFIX}\d+)/\w+", self.headers.get("Authorization", ""))
        body = account[1].encode() if account else b""
        self.send_response(200 if account and self.path == "/v1/account" else 401)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@cache
def service_at(address: str) -> Service:
    """An issuer and its standby must name the same one."""
    service = Service((address, 0), Handler)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    return service


def serve_for(issuer):
    service = service_at(issuer.address)
    config = issuer.folder / "issuer.toml"
    section = '[accounts.service]\naddress = "{}:{}"'.format(*service.server_address)
    config.write_text(re.sub(r'\[accounts\.signed]\nseed = "\w+"', section, config.read_text()))
