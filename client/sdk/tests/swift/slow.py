"""Runs a command beside two relays that answer after nine seconds, with how many requests they have had between them.

Their certificate is slow.pem, and their addresses are in slow.txt.
"""

import ssl
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

requests = []


class Relay(BaseHTTPRequestHandler):
    def do_POST(self):
        requests.append(self.rfile.read(int(self.headers["Content-Length"])))
        time.sleep(9)
        self.send_response(200)
        self.send_header("Content-Length", "1")
        self.end_headers()
        self.wfile.write(bytes([len(requests)]))


certify = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=slow -addext subjectAltName=IP:127.0.0.1"
subprocess.run([*certify.split(), "-keyout", "slow.key", "-out", "slow.pem"], check=True, capture_output=True)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain("slow.pem", "slow.key")
relays = [ThreadingHTTPServer(("127.0.0.1", 0), Relay) for _ in range(2)]
for relay in relays:
    relay.socket = tls.wrap_socket(relay.socket, server_side=True)
    threading.Thread(target=relay.serve_forever, daemon=True).start()
Path("slow.txt").write_text("".join(f"127.0.0.1:{relay.server_port}\n" for relay in relays))
sys.exit(subprocess.run(sys.argv[1:], check=False).returncode)
