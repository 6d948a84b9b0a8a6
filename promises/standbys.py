"""Two issuers, whose holder and keepers fail while the two devices of each new account race for its token."""

import random
import re
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import cycle, pairwise
from pathlib import Path

import changes
import play
from harness import accounts, routes
from harness.cluster import parse_toml
from harness.owner import unique_number
from phone.tokens import EXPONENT

HARMS = ["kill", "pause", "cut", "hang", "wipe", "restore"]
RESUMES_WITHIN_S = 10


class Play(changes.Play):
    def __init__(self, name: str, folder: Path, tally: Path) -> None:
        super().__init__(name, folder, tally)
        address, topology = self.site.addresses("fronts")[0].split(":")[0], folder / "topology.toml"
        standby = f'\n[[machine]]\nname = "issuer-2"\naddress = "{address}"\nissuer = {{ port = 7390 }}\n'
        topology.write_text((self.site.deployment / "admin/topology.toml").read_text() + standby)
        shutil.rmtree(self.site.deployment)
        self.cluster.insist("init", "--topology", topology, "--test-clock", self.clock.path)
        described = [it for it in parse_toml(topology.read_text())["machine"] if "issuer" in it]
        first, second = (play.Machine(tally, self.site.deployment, it) for it in described)
        # Both must have the same account service.
        accounts.serve_for(first)
        (service,) = re.findall(r"\[accounts\.service]\n.*", (first.folder / "issuer.toml").read_text())
        config = second.folder / "issuer.toml"
        config.write_text(re.sub(r'\[accounts\.signed]\nseed = "\w+"', service, config.read_text()))

    def holder_and_standby(self) -> list[play.Machine]:
        """Waits until the standby could outlive a keeper too, which is the promise's condition."""

        def ranked() -> list[play.Machine]:
            return sorted(self.all("issuer"), key=lambda it: -self.gauge(it, "issuer_is_holder"))

        def is_prepared() -> bool:
            holder, standby = ranked()
            return bool(self.gauge(holder, "issuer_is_holder") and self.gauge(standby, "issuer_standby_keepers") == 4)

        self.expect("recovers-unaided", "one issuer holds, and the other stands by", is_prepared, 40)
        return ranked()


class Devices:
    """check.py judges their record too, by `one-token-an-account` and `issuer-repeats`."""

    def __init__(self, s: Play) -> None:
        phone = s.new_phone()
        s.cluster.wait_until("a phone is saved", lambda: s.check_in(phone) == "saved")
        self.s, self.issuers, self.stopping = s, s.site.addresses("issuer"), threading.Event()
        self.run, self.blinding = min(phone.blindings.items())
        self.signed: list[tuple[str, bytes]] = []
        self.times: list[float] = []
        self.forged = 0

    def new_request(self) -> bytes:
        return bytes(self.blinding.request[:3]) + b"\0" + random.randbytes(255)

    def ask(self, account: str, issuer: str, request: bytes) -> int:
        status, body = routes.ask_issuer(self.s.site, issuer, account, "phone", self.run, request)
        if status == 200:
            modulus = int.from_bytes(self.blinding.modulus)
            self.forged += pow(int.from_bytes(body), EXPONENT, modulus) != int.from_bytes(request[3:])
        return int(status)

    def enrol(self, account: str, issuer: str) -> None:
        if self.ask(account, issuer, request := self.new_request()) == 200:
            self.signed.append((account, request))
            self.times.append(time.monotonic())

    def work(self) -> None:
        with ThreadPoolExecutor(2) as pool:
            while not self.stopping.wait(random.uniform(0, 0.4)):
                list(pool.map(partial(self.enrol, f"{accounts.PREFIX}{unique_number()}"), self.issuers))
                if recent := self.signed[-random.choice([5, 50, 500]) :]:
                    self.ask(random.choice(recent)[0], random.choice(self.issuers), self.new_request())

    def new_account_waits_s(self) -> float:
        """It tries each issuer in turn, as the SDKs do."""
        began, account, request = time.monotonic(), f"{accounts.PREFIX}{unique_number()}", self.new_request()
        for issuer in cycle(self.issuers):
            if self.ask(account, issuer, request) == 200 or time.monotonic() > began + 3 * RESUMES_WITHIN_S:
                break
            self.s.hold(0.1)
        return time.monotonic() - began

    def longest_gap_s(self, since: float) -> float:
        times = sorted([since, time.monotonic(), *(it for it in self.times if it > since)])
        return max(later - earlier for earlier, later in pairwise(times))

    def are_remembered(self, when: str, signed: list[tuple[str, bytes]]) -> None:
        """Another request is refused, and then the first is signed again."""

        def final(account: str, request: bytes) -> int:
            deadline = time.monotonic() + RESUMES_WITHIN_S
            while (status := self.ask(account, random.choice(self.issuers), request)) in (0, 503):
                if time.monotonic() > deadline:
                    break
                time.sleep(0.2)
            return status

        with ThreadPoolExecutor(8) as pool:
            heard = set(pool.map(lambda it: (final(it[0], self.new_request()), final(*it)), signed))
        what = f"{len(signed)} accounts get their one token and no other {when} {heard}"
        self.s.expect("one-token-an-account", what, lambda: heard == {(409, 200)})


def strike(s: Play, machine: play.Machine, harm: str) -> None:
    if harm == "pause":
        machine.signal(signal.SIGSTOP)
    elif harm == "cut":
        s.isolate([machine])
    elif harm == "hang":
        s.disk([machine], "hang")
    else:
        s.kill(machine)
        if harm != "kill":
            (machine.empty_disk if harm == "wipe" else machine.old_disk)()


def mend(s: Play) -> None:
    play.mend(s, s.all())
    s.start(*[machine for machine in s.all() if not machine.process])


def holder_and_keeper(s: Play, devices: Devices, harms: tuple[str, str]) -> None:
    holder, _ = s.holder_and_standby()
    keeper, began = s.chance.choice(s.all("witness")), time.monotonic()
    for machine, harm in s.chance.sample(list(zip([holder, keeper], harms, strict=True)), 2):
        strike(s, machine, harm)
    when, wait_s = f"after {harms[0]} {holder.name} and {harms[1]} {keeper.name}", devices.new_account_waits_s()
    s.expect("tokens-resume", f"a new account waits {wait_s:.1f} s {when}", lambda: wait_s <= RESUMES_WITHIN_S)
    # Nothing is mended while an account waits, so a standby that signs a few and then stalls is caught.
    waits, end = [], time.monotonic() + RESUMES_WITHIN_S + 2
    while time.monotonic() < end:
        s.hold(0.2)
        waits.append(devices.new_account_waits_s())
    what = f"{len(waits)} more wait {max(waits):.1f} s at most"
    s.expect("tokens-resume", what, lambda: max(waits) <= RESUMES_WITHIN_S)
    mend(s)
    s.well(when)
    gap_s = devices.longest_gap_s(began)
    s.expect("tokens-resume", f"the longest gap was {gap_s:.1f} s", lambda: gap_s <= RESUMES_WITHIN_S)


def issuers_forget(s: Play, _: Devices) -> None:
    """Both issuers lose their disks, with as many keepers as may."""
    keepers = s.chance.choice([["restore"], ["wipe", "wipe"]])
    victims = s.all("issuer") + s.chance.sample(s.all("witness"), len(keepers))
    s.kill(*victims)
    for machine, harm in zip(victims, s.chance.choices(["wipe", "restore"], k=2) + keepers, strict=True):
        strike(s, machine, harm)


def keepers_forget(s: Play, _: Devices) -> None:
    """Every keeper goes back, and only the holder, which is away, has the latest lines."""
    holder, standby = s.holder_and_standby()
    s.kill(standby)
    s.hold(2)
    s.kill(holder, *s.all("witness"))
    for keeper in s.all("witness"):
        keeper.old_disk()
    s.start(standby, *s.all("witness"))
    s.hold(8)


def keepers_in_turn(s: Play, _: Devices) -> None:
    """Every keeper is replaced while no issuer runs, and then both issuers are."""
    for issuer in s.all("issuer"):
        strike(s, issuer, "wipe")
    for keeper in s.chance.sample(s.all("witness"), 4):
        strike(s, keeper, "wipe")
        s.start(keeper)
        s.expect("recovers-unaided", f"{keeper.name} is ready", keeper.is_ready, 40)


def duel(s: Play, _: Devices) -> None:
    """The issuers cannot hear each other, and both can reach the keepers."""
    holder, standby = s.holder_and_standby()
    s.isolate([holder], [standby])
    s.hold(9)


def standbys(s: Play) -> None:
    s.clock.set(s.clock.now(), speed=20)
    devices = Devices(s)
    pairs = zip(s.chance.sample(HARMS, len(HARMS)), s.chance.sample(HARMS, len(HARMS)), strict=True)
    steps = [partial(holder_and_keeper, harms=harms) for harms in pairs]
    steps += [partial(step) for step in (issuers_forget, keepers_forget, keepers_in_turn, duel)]
    with ThreadPoolExecutor(12) as pool:
        working = [pool.submit(devices.work) for _ in range(12)]
        try:
            for step in s.chance.sample(steps, len(steps)):
                s.holder_and_standby()
                before = len(devices.signed)
                for machine in s.all("issuer") + s.all("witness"):
                    machine.back_up()
                s.hold(s.chance.uniform(0.5, 2))
                step(s, devices)
                mend(s)
                s.well(when := f"after {step.func.__name__}")
                devices.are_remembered(when, devices.signed[before:])
        finally:
            devices.stopping.set()
    for it in working:
        it.result()
    devices.are_remembered("at the end", devices.signed)
    s.expect("good-token-taken", "every signature is right", lambda: not devices.forged)
    s.clock.set(s.clock.now())


SCENARIOS = {f"standbys-{seed}": (standbys, {"start_hour": seed % 12}) for seed in range(1, 49)}
