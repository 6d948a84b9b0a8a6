#!/usr/bin/env python3
"""A relay's views have no Cache-Control, so a CDN with a default lifetime keeps them. `control` puts the cache before
a front. Needs `nginx`.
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
import shutil
import ssl


def view(connection):
    with contextlib.suppress(OSError), contextlib.closing(connection):
        connection.request("GET", "/v1/view/0")
        answer = connection.getresponse()
        return answer.status == 200 and (answer.read(), answer.getheader("Cache-Control"))


def main():
    port = init()
    origin = Path("tally-local/public", "fronts.txt" if CONTROL else "relays.txt").read_text().split()[0]
    tls = ssl.create_default_context(cafile="tally-local/public/ca.pem")
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT

    def direct():
        return view(http.client.HTTPSConnection(origin, context=tls, timeout=5))

    def cached():
        return view(http.client.HTTPConnection("127.0.0.1", port, timeout=5))

    # As CloudFront by default: it obeys Cache-Control, and keeps for a day what has none.
    Path("nginx.conf").write_text(f"""daemon off; master_process off; pid nginx.pid; events {{}}
http {{ access_log off; proxy_cache_path cache keys_zone=all:1m;
  client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;
  server {{ listen 127.0.0.1:{port};
    location / {{ proxy_pass https://{origin}; proxy_ssl_protocols TLSv1.3;
        proxy_cache all; proxy_cache_valid 200 1d; }} }} }}""")
    nginx = [shutil.which("nginx") or "/usr/sbin/nginx", "-p", os.getcwd(), "-c", "nginx.conf", "-e", "stderr"]
    with cluster(), running(nginx, "nginx.log"):
        first, header = until(cached, 90, "a view")
        Path("job.sql").write_text("SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) COUNT(*) AS n FROM warnings")
        tally("job", "create", "job.sql")
        tally("model", "publish", "--version", "1", "job.sql")
        until(lambda: (now := direct()) and now[0] != first, 120, "a newer view")
        time.sleep(75)
        is_stale = until(cached, 10, "a view")[0] == first
        print(f"Cache-Control: {header}. 75 s after the view changed, the cache still gives the old one: {is_stale}")
        return is_stale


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
