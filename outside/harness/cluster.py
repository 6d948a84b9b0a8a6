"""A test deployment, made and changed with the documented commands."""

import json
import os
import secrets
import subprocess
import time
import tomllib
from collections import Counter
from functools import lru_cache

from . import accounts
from .machines import Machine
from .network import Network

# Only a cluster that is stuck should meet this, however slow the machine.
DEADLINE_S = 180
# Some dozens of uploads, and far more than fronts send to a node that has no batches.
SAMPLE_BYTES = 48 << 10

# Work in this process delays the proxies, which share its interpreter.
parse_toml = lru_cache(tomllib.loads)


class Stuck(Exception):
    """Something that should happen by itself did not."""


class Cluster:
    def __init__(self, site, tally, shape, secret):
        self.site, self.tally = site, tally
        self.machines, self.network = {}, Network(secret)
        # What the groups were last told to weigh.
        self.weights = {}
        # An address of its own leaves all of its ports free.
        address = f"127.{64 + secrets.randbelow(128)}.{secrets.randbelow(256)}.{1 + secrets.randbelow(254)}"
        options = [f"--{name}" if value is True else f"--{name}={value}" for name, value in shape.items()]
        self.command("init", f"--address={address}", f"--test-clock={site.clock.path}", *options).check_returncode()

    def command(self, *words):
        command = [self.tally, *words, "--dir", self.site.deployment]
        return subprocess.run(command, capture_output=True, text=True, timeout=3 * DEADLINE_S)

    def insist(self, *words):
        """Gives a command until it works, as an operator would. Returns what it printed."""
        deadline, began_slot = time.monotonic() + DEADLINE_S, self.site.clock.slot()
        while (result := self.command(*words)).returncode:
            self.site.record("command-failed", words=list(map(str, words)), error=result.stderr[-500:])
            if time.monotonic() > deadline:
                raise Stuck(f"tally {words[0]} {words[1]}: {result.stderr}")
            time.sleep(0.5)
        if "--now" in words and words[:2] == ("group", "drain"):
            self.site.record("hurried", group=int(words[2]), began_slot=began_slot, slot=self.site.clock.slot())
        return result.stdout

    def tend(self):
        """Starts the machines that the topology has gained, and any that died by itself."""
        topology = parse_toml((self.site.deployment / "admin/topology.toml").read_text())
        described = [machine for machine in topology["machine"] if machine["name"] not in self.machines]
        if new := [Machine(self.tally, self.site.deployment, machine) for machine in described]:
            self.machines.update((machine.name, machine) for machine in new)
            self.network.connect(self.machines.values())
        for machine in new:
            configure(machine)
            machine.start()
        for machine in self.machines.values():
            if machine.process and machine.process.poll() is not None:
                self.site.record("crash", machine=machine.name, status=machine.process.returncode)
                machine.kill()
                machine.start()

    def wait_until(self, what, condition):
        deadline = time.monotonic() + DEADLINE_S
        self.tend()
        while not condition():
            if time.monotonic() > deadline:
                load = f"The load is {os.getloadavg()[0]:.0f}, and the proxies lag by {self.network.lag_s():.2f} s."
                raise Stuck(f"{what}\n{load}\n{self.command('status').stdout}")
            time.sleep(0.1)
            self.tend()

    def wait_until_ready(self):
        self.wait_until("every node is ready", lambda: all(map(Machine.is_ready, self.machines.values())))

    def leaders(self):
        """The ledger's leader, and the node that does an aggregator leader's work."""
        nodes = json.loads(self.command("status", "--json").stdout)["nodes"]
        return {node["name"] for node in nodes if node["state"] == "leader"} | {self.writer().name}

    def writer(self) -> Machine:
        """The aggregator to which the fronts are sending most."""
        before = self.given()
        self.wait_until("fronts send uploads", lambda: (self.given() - before).total() >= SAMPLE_BYTES)
        return (self.given() - before).most_common(1)[0][0]

    def given(self) -> Counter[Machine]:
        """The bytes that fronts have sent to each aggregator."""
        fronts, nodes = ([m for m in self.machines.values() if m.role == role] for role in ["front", "aggregator"])
        return Counter({node: sum(self.network.sent[front.name, node.name] for front in fronts) for node in nodes})

    def shut_down(self):
        for machine in self.machines.values():
            machine.kill()


def configure(machine):
    if machine.role == "issuer":
        accounts.serve_for(machine)
