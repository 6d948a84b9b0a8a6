"""A deployment on this machine, each of whose machines may run another release."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parents[2]
# Where `build-old` leaves release 0.1.
OLD = REPOSITORY / "target/released/0.1"
OLD_TALLY = OLD / "target/debug/tally"
NEW = REPOSITORY / "target/debug"
PATIENCE_S = 180

T = TypeVar("T")


class Failed(Exception):
    """A command failed, or something is not yet so."""


def eventually(attempt: Callable[[], T]) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return attempt()
        except Failed:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.25)


def demand(is_so: object, complaint: str) -> None:
    if not is_so:
        raise Failed(complaint)


class LocalDeployment:
    """`folder` holds `tally-local`, `clock.json` and the machines' logs. They run from folders in `installed`."""

    def __init__(self, folder: Path, installed: str = "tally-local/machines") -> None:
        self.folder, self.program = folder, OLD_TALLY
        self.installed = folder / installed
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "LocalDeployment":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop(*self.running)

    def tally(self, line: str, life_s: float = PATIENCE_S) -> bytes:
        """Runs a command of `self.program`, and starts any machine that it adds and waits for."""
        output, errors = self.folder / "command.out", self.folder / "command.err"
        with output.open("wb") as out, errors.open("wb") as err:
            command = subprocess.Popen([self.program, *line.split()], cwd=self.folder, stdout=out, stderr=err)
        deadline = time.monotonic() + life_s
        while command.poll() is None and time.monotonic() < deadline:
            time.sleep(min(0.05, life_s))
            if self.running and time.monotonic() < deadline:
                self.start()
        command.kill()
        demand(command.wait() == 0, f"tally {line}: {errors.read_text()}{output.read_text(errors='replace')}")
        return output.read_bytes()

    def insist(self, line: str) -> bytes:
        return eventually(lambda: self.tally(line))

    def interrupt(self, line: str) -> None:
        """Kills a command ever later, until it has had the time to finish."""
        life_s, kills = 0.004, 0
        while True:
            try:
                self.tally(line, life_s)
            except Failed:
                if life_s > PATIENCE_S / 4:
                    raise
                life_s, kills = life_s * 1.5, kills + 1
            else:
                print(f"`tally {line.split()[0]}` has finished, after {kills} kills.")
                return

    def machines(self) -> list[str]:
        topology = tomllib.loads((self.folder / "tally-local/admin/topology.toml").read_text())
        return [machine["name"] for machine in topology["machine"]]

    def start(self) -> None:
        """Starts `self.program` on each machine that is not running."""
        for name in self.machines():
            source, machine = self.folder / "tally-local/machines" / name, self.installed / name
            if name not in self.running and (source / "machine.toml").exists():
                if not machine.exists():
                    shutil.copytree(source, machine)
                with (self.folder / f"{name}.log").open("ab") as log:
                    self.running[name] = subprocess.Popen(
                        [self.program, "up", "--dir", machine], stdout=log, stderr=log
                    )

    def stop(self, *names: str) -> None:
        for name in names:
            self.running[name].terminate()
        for name in names:
            self.running.pop(name).wait()

    def kill(self, *names: str) -> None:
        """As in a crash."""
        for name in names:
            up = self.running.pop(name)
            up.send_signal(signal.SIGSTOP)
            for children in Path(f"/proc/{up.pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    for child in children.read_text().split():
                        os.kill(int(child), signal.SIGKILL)
            up.kill()
            up.wait()

    def update(self, *names: str) -> None:
        for name in names:
            self.tally(f"machine update --dir {self.installed / name} tally-local/machines/{name}")

    def restart(self, *names: str) -> None:
        """One at a time, waiting for `tally status` to pass in between."""
        for name in names:
            self.stop(name)
            self.start()
            self.insist("status")

    def now(self) -> int:
        """The time of the clock plan, in Unix seconds."""
        real_ms = time.time() * 1000
        legs = json.loads((self.folder / "clock.json").read_text())["legs"]
        leg = ([legs[0]] + [leg for leg in legs if leg["from_real_ms"] <= real_ms])[-1]
        return int(leg["protocol_s"] + max(0, real_ms - leg["from_real_ms"]) / 1000 * leg["speed"])

    def set_clock(self, protocol_s: int, speed: float) -> None:
        leg = {"from_real_ms": int(time.time() * 1000), "protocol_s": protocol_s, "speed": speed}
        (self.folder / "clock.new").write_text(json.dumps({"legs": [leg]}))
        (self.folder / "clock.new").replace(self.folder / "clock.json")

    def install_phones(self, names: list[str]) -> None:
        (self.folder / "phones").mkdir(exist_ok=True)
        for name in names:
            (self.folder / f"phones/{name}.credential").write_bytes(self.tally(f"credential {name}"))
        self.phones("install", names, expect="stocked")

    def phones(self, task: str, names: list[str], expect: str | None = None) -> list[dict[str, Any]]:
        """Runs a task of phones.py with 0.1's SDK, on phones whose clocks agree with the deployment's."""
        environment = os.environ | {"PYTHONPATH": str(OLD / "python"), "NO_FAKE_STAT": "1", "DONT_FAKE_MONOTONIC": "1"}
        command = ["faketime", "-m", "-f", f"{self.now() - int(time.time()):+}", sys.executable]
        command += [str(Path(__file__).with_name("phones.py")), "tally-local/public", task]
        command += [f"phones/{name}" for name in names]
        states = list(map(json.loads, subprocess.check_output(command, cwd=self.folder, env=environment).splitlines()))
        codes = {state["code"] for state in states}
        demand(codes == {expect}, f"after {task}, phones said {codes}")
        return states
