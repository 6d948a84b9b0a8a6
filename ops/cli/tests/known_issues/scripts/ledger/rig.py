"""What the LG scripts share: a test deployment of the unchanged programs, its links, its clock and simple phones."""

import asyncio
import contextlib
import http.client
import json
import os
import re
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from pathlib import Path
from types import SimpleNamespace

sys.dont_write_bytecode = True
sys.path[:0] = [str(Path("outside").resolve()), str(Path("promises").resolve())]
from harness import workload
from harness.site import Site
from phone import checkpoints, counting
from phone.messages import VIEW
from phone.offers import fetch
from phone.phone import Phone
from phone.refusal import Refusal

BIN = Path(os.environ.get("TALLY_BIN", "target/release")).resolve()
PORTS = {"aggregator": 3, "ledger": 2, "witness": 1, "keeper": 1, "front": 2, "relay": 2, "issuer": 2}
BEGAN = time.monotonic()


class Stuck(Exception):
    pass


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def within(seconds, condition, every=0.1):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(every)
    return result


def need(what, condition, seconds=90):
    if not (result := within(seconds, condition)):
        raise Stuck(what)
    return result


class Links:
    """A proxy for each chosen link, put in place by the caller's moves.txt. It can be cut, delayed or narrowed."""

    def __init__(self):
        import uvloop

        self.cuts, self.delay, self.rate, self.moves = set(), {}, {}, {}
        self.loop = uvloop.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def route(self, caller, callee):
        for port in callee.ports:
            if port in self.moves.setdefault(caller.name, {}):
                continue

            async def serve(reader, writer, port=port):
                link = caller.name, callee.name
                try:
                    await self.uncut(link)
                    far_reader, far_writer = await asyncio.open_connection(callee.address, port)
                except OSError:
                    return writer.close()
                await asyncio.gather(self.pump(link, reader, far_writer), self.pump(link, far_reader, writer))

            async def listen(serve=serve):
                return await asyncio.start_server(serve, callee.address, 0)

            server = asyncio.run_coroutine_threadsafe(listen(), self.loop).result()
            self.moves[caller.name][port] = "{}:{} {}:{}\n".format(
                callee.address, port, *server.sockets[0].getsockname()
            )
        (caller.folder / "moves.txt").write_text("".join(self.moves[caller.name].values()))

    async def uncut(self, link):
        while link in self.cuts:
            await asyncio.sleep(0.05)

    async def pump(self, link, reader, writer):
        """`delay` is for each way, in seconds. `rate` is in bytes a second."""
        queue = asyncio.Queue(64)

        async def take():
            with contextlib.suppress(OSError):
                while data := await reader.read(65536):
                    if link in self.rate:
                        await asyncio.sleep(len(data) / self.rate[link])
                    await queue.put((time.monotonic() + self.delay.get(link, 0), data))
            await queue.put((0, None))

        taking = asyncio.ensure_future(take())
        with contextlib.suppress(OSError, RuntimeError):
            while True:
                due, data = await queue.get()
                if due > time.monotonic():
                    await asyncio.sleep(due - time.monotonic())
                await self.uncut(link)
                if data is None:
                    break
                writer.write(data)
                await writer.drain()
        taking.cancel()
        writer.close()

    def cut(self, some, others):
        self.cuts |= {link for a in some for b in others for link in [(a.name, b.name), (b.name, a.name)]}


class Machine:
    def __init__(self, deployment, described):
        self.name, self.address = described["name"], described["address"]
        (self.role,) = PORTS.keys() & described.keys()
        first, self.group = described[self.role]["port"], described[self.role].get("group")
        self.ports, self.folder = range(first, first + PORTS[self.role]), deployment / "machines" / self.name
        self.disk, self.config, self.process, self.env = (
            self.folder / "data",
            self.folder / f"{self.role}.toml",
            None,
            {},
        )

    def start(self):
        with open(self.folder / "node.log", "ab") as log:
            command = [BIN / "tally", "run", self.role, self.config]
            self.process = subprocess.Popen(
                command, stdout=log, stderr=log, process_group=0, env=environment() | self.env
            )

    def signal(self, number):
        if self.process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, number)

    def kill(self):
        if self.process:
            self.signal(signal.SIGKILL)
            self.process.wait()
            self.process = None

    def wipe(self):
        shutil.rmtree(self.disk, ignore_errors=True)

    def get(self, path, timeout=3):
        port = self.ports[1 if self.role in ("front", "relay", "issuer") else 0]
        with contextlib.closing(http.client.HTTPConnection(self.address, port, timeout=timeout)) as connection:
            try:
                connection.request("GET", path)
                response = connection.getresponse()
                return response.status, response.read()
            except (OSError, http.client.HTTPException):
                return 0, b""

    def is_ready(self):
        return self.get("/readyz")[0] == 200

    def log(self):
        return (self.folder / "node.log").read_text()

    def __repr__(self):
        return self.name


def environment():
    return {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}


class Route:
    def __init__(self, site, address, timeout=3):
        self.connection, self.last = site.connect(address, timeout), None

    def get(self, path):
        self.last = status, body = self.connection.ask(path)
        return body if status == 200 else None

    def upload(self, body, gateway):
        self.last = status, body = self.connection.ask("/v1/upload", body)
        return body if status == 200 else None


class Rig:
    def __init__(self, *options, hour=9.0, speed=1, keepers=False, stock=None, edit=None, test_clock=True):
        """`stock` is a function of this rig, which gives the [[stock_witness]] tables."""
        self.folder = Path(tempfile.mkdtemp(prefix="lg-"))
        RIGS.append(self)
        self.site, self.machines, self.others, self._links = Site(self.folder), {}, [], None
        self.clock, self.dir = self.site.clock, self.site.deployment
        self.address = f"127.22.{secrets.randbelow(256)}.{1 + secrets.randbelow(254)}"
        self.day = int(time.time()) // 86_400
        self.speed, self.errors = speed, {}
        self.set_time(int((self.day * 24 + hour) * 3600) if test_clock else int(time.time()))
        clock = [f"--test-clock={self.clock.path}"] * test_clock
        self.must("init", f"--address={self.address}", *clock, *options)
        text = (self.dir / "admin/topology.toml").read_text()
        text = re.sub(r"port = (\d+)", lambda it: f"port = {int(it[1]) - 7400 + 22100}", text)
        if stock:
            text = re.sub(r'\[\[machine]]\nname = "witness-\d"\n.*\n\n\[machine.witness]\n.*\n', "", text) + stock(self)
        for n in range(1, 5 if keepers or stock else 0):
            text += (
                f'\n[[machine]]\nname = "keeper-{n}"\naddress = "{self.address}"\nkeeper = {{ port = {22090 + n} }}\n'
            )
        (self.folder / "topology.toml").write_text(edit(text) if edit else text)
        shutil.rmtree(self.dir)
        kept = [it for it in options if it.startswith("--days-per-token")]
        self.must("init", "--topology", self.folder / "topology.toml", *clock, *kept)
        for described in tomllib.loads((self.dir / "admin/topology.toml").read_text())["machine"]:
            self.machines[described["name"]] = Machine(self.dir, described)
        self.trust, self.shelf = self.site.trust(), None

    def __getitem__(self, name):
        return self.machines[name]

    def all(self, *roles):
        return [it for it in self.machines.values() if not roles or it.role in roles]

    @property
    def links(self):
        self._links = self._links or Links()
        return self._links

    def proxy(self, callers, callees):
        for caller in callers:
            for callee in callees:
                if caller is not callee:
                    self.links.route(caller, callee)

    def shim(self, *machines):
        """While a file `syncs-hang` or `syncs-fail` is in such a machine's folder, its syncs do that."""
        source = re.search(r'SHIM = r"""(.*?)"""', Path("promises/play.py").read_text(), re.S)[1]
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", self.folder / "shim.so", "-ldl"],
            input=source,
            text=True,
            check=True,
        )
        for machine in machines:
            machine.env = dict(LD_PRELOAD=str(self.folder / "shim.so"), MACHINE_FOLDER=str(machine.folder))

    def own_clock(self, machine, error_s=0):
        """Gives it a plan of its own, whose wall clock is wrong by so much."""
        machine.config.write_text(machine.config.read_text().replace("/clock.json", f"/clock-{machine.name}.json"))
        self.errors[machine.name] = error_s
        self.share_clock()

    def share_clock(self):
        for name, error_s in self.errors.items():
            (self.folder / "draft").write_text(
                json.dumps(json.loads(self.clock.path.read_text()) | {"error_s": error_s})
            )
            (self.folder / "draft").replace(self.folder / f"clock-{name}.json")

    def set_time(self, seconds, speed=None):
        self.speed = self.speed if speed is None else speed
        self.clock.set(int(seconds), self.speed)
        self.share_clock()

    def skip(self, seconds, speed=None):
        self.set_time(self.clock.now() + seconds, speed)

    def tally(self, *words, timeout=150):
        command = [BIN / "tally", *map(str, words), "--dir", self.dir]
        try:
            return subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=environment())
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", f"no end within {timeout} s")

    def must(self, *words):
        end = time.monotonic() + 90
        while (result := self.tally(*words)).returncode:
            if time.monotonic() > end or words[0] == "init":
                raise Stuck(f"tally {words}: {result.stderr}")
            time.sleep(0.3)
        return result.stdout

    def up(self, job=True):
        for machine in self.all():
            machine.start()
        self.must("build", "publish", "--commit", "first")
        need("every node is ready", lambda: all(it.is_ready() for it in self.all()))
        if job:
            self.first = self.clock.slot() + 1
            self.job = self.create_job("census", self.first)
            self.set_time(self.first * 3600 + 60)
            need("the job's first hour is shown", lambda: self.shown_slot() == self.first)

    def create_job(self, name, first, days=8):
        job = workload.job(
            name, "check_ins", range(first, first + days * 24), [workload.numbers("shard", 0, 6)], [], {1: "1"}
        )

        def create():
            status, body = self.api("/api/jobs", json.dumps(job).encode(), self.site.token("engineer"))
            return status == 200 and json.loads(body)["summary"]["id"]

        return need("the job is created", create)

    def api(self, path, body=None, token=None, front=0, timeout=10):
        with self.site.connect(self.site.addresses("fronts")[front], timeout) as connection:
            return connection.ask(path, body, token or self.site.token("reader"), body and "application/json")

    def release(self, slot, job=None):
        status, body = self.api(f"/api/jobs/{job or self.job}/releases/{slot}/{slot + 1}")
        return status, json.loads(body) if status else None

    def route(self, timeout=3):
        return Route(self.site, (self.site.addresses("relays") or self.site.addresses("fronts"))[0], timeout)

    def shown_slot(self):
        with contextlib.suppress(Refusal):
            return checkpoints.witnessed(fetch(self.route(), "/v1/view/0", VIEW).checkpoint, self.trust).time // 3600

    def checkpoint(self):
        """The witnessed checkpoint that the first front serves."""
        status, body = self.api("/log/checkpoint")
        return checkpoints.witnessed(body.decode(), self.trust) if status == 200 else None

    def credential(self, account):
        import hmac

        seed = bytes.fromhex(re.search(r'"(\w{64})"', (self.dir / "admin/accounts.toml").read_text())[1])
        return f"{account.encode().hex()}.{hmac.digest(seed, account.encode(), 'sha256').hex()}"

    def issue(self, account, run, request, timeout=8):
        with self.site.connect(self.site.addresses("issuer")[0], timeout) as connection:
            return connection.ask(
                f"/v1/tokens/{run}", request, self.credential(account), "application/private-token-request"
            )

    def phone(self):
        """A new phone, with its token. Raises a Refusal if it gets none."""
        columns = {"platform": "android", "shard": 0}
        listed = self.site.endorsers()
        endorsers = SimpleNamespace(quorum=listed["quorum"], keys={bytes.fromhex(it) for it in listed["keys"].values()})
        phone = Phone(self.trust, endorsers, columns, counting.NO_LIMITS, is_first_installation=True)
        account = secrets.token_hex(8)

        def issuer(run, request):
            status, body = self.issue(account, run, request)
            return body if status == 200 else None

        if self.site.addresses("issuer"):
            phone.fetch_tokens(self.route(), issuer, self.clock.now())
        return phone

    def check_in(self, phone=None, route=None):
        """The receipt's meaning, or the refusal's code."""
        try:
            return (phone or self.phone()).check_in(route or self.route(), self.clock.now())
        except Refusal as refusal:
            return refusal.code

    def status(self):
        result = self.tally("status")
        return result.returncode, result.stdout + result.stderr

    def leader(self):
        def find():
            nodes = json.loads(self.tally("status", "--json").stdout)["nodes"]
            return [self[it["name"]] for it in nodes if it["state"] == "leader" and it["name"].startswith("ledger")]

        return need("the ledger has a leader", find)[0]

    def close(self):
        for machine in self.all():
            machine.kill()
        for process in self.others:
            process.kill()
            process.wait()
        if os.environ.get("SHOW_LOGS"):
            for machine in self.all(*os.environ["SHOW_LOGS"].split(",")):
                print(f"--- {machine}", *[it[:330] for it in machine.log().splitlines()[-14:]], sep="\n")
        time.sleep(0.2)
        shutil.rmtree(self.folder, ignore_errors=True)


RIGS = []


def run(play):
    """`play(is_control)` returns whether the bug showed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = int(bool(play("control" in sys.argv[1:])))
        say("THE BUG SHOWS" if code else "the product behaved rightly")
    except BaseException:
        traceback.print_exc()
        code = 2
    finally:
        for rig in RIGS:
            rig.close()
    sys.stdout.flush()
    os._exit(code)
