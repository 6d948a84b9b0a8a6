#!/usr/bin/env python3
"""Behind a proxy that tunnels only HTTPS, as Squid does by default, an audit has no verdict. `control` lets it tunnel
anything.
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


import http.client
import http.server
import select
import threading
import urllib.parse


def proxy(port, may_tunnel):
    """Starts a forward proxy, and returns the list of the requests that it refuses."""
    refused = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_CONNECT(self):
            if not (self.path.startswith("127.0.0.1:") and may_tunnel(self.path)):
                refused.append(f"CONNECT {self.path}")
                return self.send_error(403)
            with (
                socket.create_connection(("127.0.0.1", int(self.path.split(":")[1]))) as far,
                contextlib.suppress(OSError),
            ):
                self.send_response(200)
                self.end_headers()
                other = {far: self.connection, self.connection: far}
                while (ready := select.select(list(other), [], [], 30)[0]) and (data := ready[0].recv(1 << 16)):
                    other[ready[0]].sendall(data)

        def do_GET(self):
            url = urllib.parse.urlsplit(self.path)
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", url.port, timeout=10)) as far:
                far.request("GET", url.path)
                body = (answer := far.getresponse()).read()
            self.send_response(answer.status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True
    ).start()
    return refused


def main():
    port = init()
    front = Path("tally-local/public/fronts.txt").read_text().split()[0]
    refused = proxy(port, lambda address: CONTROL or address == front)
    with cluster():
        env = ENV | {name: f"http://127.0.0.1:{port}" for name in ("http_proxy", "https_proxy")}
        # The first witness answers an ordinary request through the proxy.
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as client:
            client.request("GET", f"http://127.0.0.1:{port - 30}/status")
            assert client.getresponse().status == 200
        done = tally("audit", env=env, check=False)
        print(
            f"tally audit exits {done.returncode}: {(done.stderr or done.stdout).strip()[-300:]}\n"
            f"The proxy refused {sorted(refused)}"
        )
        return done.returncode != 0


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
