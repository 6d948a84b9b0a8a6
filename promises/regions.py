"""The placement of examples/three-regions.toml. Each region is lost in turn, in a drawn way."""

import random
import re
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import changes
import nodes
import play
import retries
from harness.cluster import parse_toml
from nodes import Machine

WAYS = ["down", "down", "frozen", "cut off", "unheard", "on hung disks"]


class Play(changes.Play):
    def __init__(self, name: str, folder: Path, tally: Path) -> None:
        super().__init__(name, folder, tally)
        address, ports = self.site.addresses("fronts")[0].split(":")[0], iter(range(7400, 7500, 3))
        text = Path("examples/three-regions.toml").read_text()
        text = re.sub(r'address = "[^"]*"', f'address = "{address}"', text)
        text = re.sub(r"port = \d+", lambda _: f"port = {next(ports)}", text)
        (folder / "topology.toml").write_text(text.replace("group = 0,", f'group = 0, core = "{play.CORE}",'))
        shutil.rmtree(self.site.deployment)
        self.cluster.insist("init", "--topology", folder / "topology.toml", "--test-clock", self.clock.path)
        self.region_of = {machine["name"]: machine["region"] for machine in parse_toml(text)["machine"]}

    def region(self, name: str) -> list[Machine]:
        return [machine for machine in self.all() if self.region_of[machine.name] == name]

    def steer_phones(self, away_from: list[Machine]) -> None:
        """The SDK passes over a relay or an issuer that fails it. These phones do not, so they are told."""
        for role, name in [("relay", "relays"), ("issuer", "issuer")]:
            draft = self.site.deployment / f"public/{name}.new"
            draft.write_text("".join(f"{it.address}:{it.ports[0]}\n" for it in self.all(role) if it not in away_from))
            draft.replace(draft.with_suffix(".txt"))


def is_lost(s: Play, name: str, how: str) -> None:
    region, first, when = s.region(name), s.new_phone(), f"while {name} is {how}"
    harms: dict[str, Callable[[], object]] = {
        "down": lambda: s.kill(*region),
        "frozen": lambda: [machine.signal(signal.SIGSTOP) for machine in region],
        "cut off": lambda: s.isolate(region),
        "unheard": lambda: s.cut(region, [machine for machine in s.all() if machine not in region]),
        "on hung disks": lambda: s.disk(region, "hang"),
    }
    nodes.stop_marks(s, region)
    s.expect("recovers-unaided", "an account is saved", lambda: s.check_in(first) == "saved")
    waiting = retries.sealed_unsent(s, 12)
    harms[how]()
    s.steer_phones(away_from=region)
    retries.are_told(s, waiting, "saved", "region-may-be-lost", when)
    s.saves(when, "region-may-be-lost")
    s.expect("one-token-an-account", "a second device gets none", lambda: not play.gets_a_token(s, first.account))
    s.clock.jump(2)
    s.releases(when, "region-may-be-lost", slot=s.clock.slot() - 1)
    play.mend(s, region)
    if how == "down":
        nodes.forget(s, region)
        s.start(*region)
    s.steer_phones(away_from=[])
    s.well(f"once {name} is back")


def regions(s: Play) -> None:
    # The phones draw from the run's generator, so the faults have one of their own.
    chance = random.Random(s.schedule.seed)
    names = chance.sample(["east", "west", "north"] * 2, len(WAYS))
    for name, how in zip(names, chance.sample(WAYS, len(WAYS)), strict=True):
        is_lost(s, name, how)
    s.status("at the end")


SCENARIOS = {f"regions-{seed}": (regions, {"start_hour": seed * 5 % 23}) for seed in range(1, 49)}
