"""A deployment on this machine, each of whose machines may run another release."""

import json
import os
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
PATIENCE_S = 180

T = TypeVar("T")


class Failed(Exception):
    """A command failed, or something is not yet so."""


def released(commit: str) -> tuple[Path, Path]:
    """Where `build-released` leaves the `tally` of that commit, and its SDK."""
    target = REPOSITORY / "target/released" / commit / "target"
    return target / "release/tally", target / "sdk/python"


def eventually(attempt: Callable[[], T], patience_s: int = PATIENCE_S) -> T:
    deadline = time.monotonic() + patience_s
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
    """`folder` holds `tally-local`, `clock.json` and the machines' logs. Phones run `sdk`, and live in `phones`."""

    def __init__(self, folder: Path, program: Path = OLD_TALLY, sdk: Path = OLD / "python") -> None:
        self.folder, self.program, self.sdk = folder, program, sdk
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "LocalDeployment":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop(*self.running)

    def tally(self, line: str) -> bytes:
        """Runs a command of `self.program`, and starts any machine that it adds and waits for."""
        output, errors = self.folder / "command.out", self.folder / "command.err"
        with output.open("wb") as out, errors.open("wb") as err:
            command = subprocess.Popen([self.program, *line.split()], cwd=self.folder, stdout=out, stderr=err)
        deadline = time.monotonic() + PATIENCE_S
        while command.poll() is None and time.monotonic() < deadline:
            if self.running:
                self.start()
            time.sleep(0.05)
        command.kill()
        demand(command.wait() == 0, f"tally {line}: {errors.read_text()}{output.read_text(errors='replace')}")
        return output.read_bytes()

    def insist(self, line: str, patience_s: int = PATIENCE_S) -> bytes:
        return eventually(lambda: self.tally(line), patience_s)

    def machines(self) -> list[str]:
        topology = tomllib.loads((self.folder / "tally-local/admin/topology.toml").read_text())
        return [machine["name"] for machine in topology["machine"]]

    def start(self) -> None:
        """Starts `self.program` on each machine that is not running."""
        for name in self.machines():
            machine = self.folder / "tally-local/machines" / name
            if name not in self.running and (machine / "machine.toml").exists():
                with (self.folder / f"{name}.log").open("ab") as log:
                    self.running[name] = subprocess.Popen(
                        [self.program, "up", "--dir", machine], stdout=log, stderr=log
                    )

    def stop(self, *names: str) -> None:
        for name in names:
            self.running[name].terminate()
        for name in names:
            self.running.pop(name).wait()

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
        """Runs a task of phones.py on phones whose clocks agree with the deployment's."""
        environment = os.environ | {"PYTHONPATH": str(self.sdk), "NO_FAKE_STAT": "1", "DONT_FAKE_MONOTONIC": "1"}
        environment["HOME"] = str(self.folder / "phones")
        command = ["faketime", "-m", "-f", f"{self.now() - int(time.time()):+}", sys.executable]
        command += [str(Path(__file__).with_name("phones.py")), "tally-local/public", task]
        command += [f"phones/{name}" for name in names]
        states = list(map(json.loads, subprocess.check_output(command, cwd=self.folder, env=environment).splitlines()))
        codes = {state["code"] for state in states}
        demand(codes == {expect}, f"after {task}, phones said {codes}")
        return states
