"""A test deployment under `tally up`, and phones that are launches of app.py with the SDK as it ships.

The servers follow the test clock. A small preloaded library sets each app's wall clock to the same time.
"""

import base64
import contextlib
import json
import os
import re
import secrets
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HOUR, DAY = 3600, 86400
BIN = Path(os.environ.get("TALLY_BIN", "target/release")).resolve()
SDK = Path(os.environ.get("TALLY_SDK", "target/sdk/python")).resolve()
HERE = Path(__file__).resolve().parent
CONTROL = "control" in sys.argv[1:]
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*real)(clockid_t, struct timespec *);
    static long error_s, fast;
    if (!real) error_s = atol(getenv("CLOCK_ERROR_S")), fast = atol(getenv("CPU_CLOCK_TIMES") ?: "1"),
        real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += error_s;
    if (clock == CLOCK_THREAD_CPUTIME_ID && fast > 1) {
        long long ns = (now->tv_sec * 1000000000LL + now->tv_nsec) * fast;
        now->tv_sec = ns / 1000000000, now->tv_nsec = ns % 1000000000;
    }
    return result;
}
"""


class Rig:
    def __init__(self, *options, start_hour=9):
        self.folder = Path(tempfile.mkdtemp(prefix="tally-phones-"))
        self.dir, self.clock_file, self.running = self.folder / "deployment", self.folder / "clock.json", {}
        self.options, self.env = options, os.environ | {"HOME": str(self.folder), "TALLY_DIR": str(self.dir)}
        # Day 0 is the second day of a run of tokens, so that one token lasts for the whole script.
        self.day0 = ((int(time.time()) // DAY // 16 + 1) * 16 + 1) * DAY
        self.set_clock(self.at(0, start_hour))

    def at(self, day, hour=0.0):
        return self.day0 + day * DAY + round(hour * HOUR)

    def date(self, day):
        return time.strftime("%Y-%m-%d", time.gmtime(self.at(day)))

    def set_clock(self, when, speed=1):
        self.leg = {"from_real_ms": int(time.time() * 1000), "protocol_s": when, "speed": speed}
        self.clock_file.with_suffix(".new").write_text(json.dumps({"legs": [self.leg]}))
        self.clock_file.with_suffix(".new").replace(self.clock_file)

    def now(self):
        return int(self.leg["protocol_s"] + (time.time() - self.leg["from_real_ms"] / 1000) * self.leg["speed"])

    def run(self, *words):
        return subprocess.run(
            [BIN / "tally", *map(str, words)], env=self.env, capture_output=True, text=True, timeout=200
        )

    def tally(self, *words, patience=90):
        deadline = time.monotonic() + patience
        while (result := self.run(*words)).returncode:
            if time.monotonic() > deadline:
                raise RuntimeError(f"tally {words}: {result.stdout[-1500:]}{result.stderr[-1500:]}")
            time.sleep(0.5)
        return result.stdout

    def start(self):
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.folder / "shim.so", "-ldl"],
            input=SHIM,
            text=True,
            check=True,
        )
        # A loopback address of its own leaves all of its ports free.
        self.address = f"127.23.{secrets.randbelow(256)}.{1 + secrets.randbelow(254)}"
        self.tally("init", f"--address={self.address}", f"--test-clock={self.clock_file}", *self.options, patience=0)
        self.up(*self.machines())
        self.tally("build", "publish", "--commit", "0" * 40)
        self.tally("status")
        self.generate("events")
        self.tls = ssl.create_default_context(cafile=self.dir / "public/ca.pem")

    def generate(self, name, *words):
        (self.folder / name).mkdir(exist_ok=True)
        (self.folder / name / "events.py").write_text(self.tally("sdk", "generate", "python", *words))

    def machines(self, role=""):
        names = [it["name"] for it in tomllib.loads((self.dir / "admin/topology.toml").read_text())["machine"]]
        return [name for name in names if name.startswith(role)]

    def up(self, *names):
        for name in names:
            if name not in self.running:
                log = open(self.folder / f"{name}.log", "ab")
                command = [BIN / "tally", "up", "--dir", self.dir / "machines" / name]
                self.running[name] = subprocess.Popen(
                    command, env=self.env, stdout=log, stderr=log, start_new_session=True
                )

    def signal(self, name, number):
        """To a machine's `tally up`, and all that it has started."""
        family = [self.running[name].pid]
        for pid in family:
            for children in Path(f"/proc/{pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    family += map(int, children.read_text().split())
        for pid in family:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
            self.running.pop(name).wait()

    def witnessed(self):
        """The second earliest time among the cosignatures of the checkpoint that phones are shown."""
        public = self.dir / "public"
        server = ((public / "relays.txt").read_text().split() or (public / "fronts.txt").read_text().split())[0]
        try:
            view = (
                urllib.request.build_opener(
                    urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls)
                )
                .open(f"https://{server}/v1/view/0", timeout=5)
                .read()
            )
        except OSError:
            return 0
        signatures = [
            base64.b64decode(line.split()[2]) for line in view[:3000].split(b"\n") if line.startswith("— ".encode())
        ]
        times = sorted(int.from_bytes(it[4:12], "big") for it in signatures if len(it) == 76)
        return times[-3] if len(times) >= 3 else 0

    def go(self, day, hour):
        """Moves the clock there, and waits until phones are shown that time."""
        when, deadline = self.at(day, hour), time.monotonic() + 120
        self.set_clock(max(when, self.now()), speed=60)
        while self.witnessed() < when:
            if time.monotonic() > deadline:
                raise RuntimeError(
                    f"witnessed time did not come to day {day}, hour {hour}\n{self.run('status').stdout}"
                )
            time.sleep(0.1)
        self.set_clock(self.now())

    def let_slots_close(self, minutes=70):
        """A slot closes only when 55 probes have been answered since its end, one a minute."""
        self.set_clock(self.now(), speed=600)
        time.sleep(minutes / 10)
        self.set_clock(self.now())

    def check_ins(self, job, number):
        """The exact number of uploads that a release is from."""
        (count,) = set(
            re.findall(r'"check_ins": *(\d+)', self.tally("release", "get", job, number, "--json", patience=40))[:1]
        )
        return int(count)

    def job(self, name, sql):
        (self.folder / f"{name}.sql").write_text(sql)
        return self.tally("job", "create", self.folder / f"{name}.sql", patience=10)

    def phone(self, name, *steps, error_s=0, sdk=SDK, events="events", cpu=1, **options):
        """One launch of the app. Returns what each step gave."""
        folder = self.folder / "phones" / name
        if not folder.exists():
            folder.mkdir(parents=True)
            (folder / "credential").write_text(self.run("credential", name).stdout)
        variables = {
            "LD_PRELOAD": str(self.folder / "shim.so"),
            "CLOCK_ERROR_S": str(self.now() + error_s - int(time.time())),
            "CPU_CLOCK_TIMES": str(cpu),
            "PYTHONPATH": f"{sdk}:{self.folder / events}",
            "PYTHONPYCACHEPREFIX": str(self.folder / "pycache"),
            "HOME": str(folder),
        }
        command = [
            sys.executable,
            HERE / "app.py",
            options.pop("public", self.dir / "public"),
            folder,
            json.dumps([options, steps]),
        ]
        result = subprocess.run(command, env=self.env | variables, capture_output=True, text=True, timeout=280)
        if result.returncode not in (0, -9):
            raise RuntimeError(f"the app {name} failed: {result.stderr[-2000:]}")
        return [json.loads(line) for line in result.stdout.splitlines()]

    def close(self):
        self.kill(*list(self.running))
        shutil.rmtree(self.folder, ignore_errors=True)


def each(work, things, threads=16):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, things))


def main(play, *options, **settings):
    """`play` returns whether the bug showed."""
    rig, status = Rig(*options, **settings), 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        rig.start()
        status = int(bool(play(rig)))
        print("THE BUG SHOWED" if status else "The product behaved rightly")
    except Exception:
        traceback.print_exc()
    finally:
        rig.close()
    sys.exit(status)
