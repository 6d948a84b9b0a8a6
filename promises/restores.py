"""Restores that must cost nothing, so none is recorded as the loss of a majority."""

import time
from collections.abc import Callable
from functools import partial

import changes
import nodes
import play
from harness.clock import SPEED
from nodes import Machine


def is_soon_ready(machine: Machine, within_s: float) -> bool:
    """Asks more often than any operator would, to catch a node that says so too early."""
    deadline = time.monotonic() + within_s
    while not (is_ready := bool(machine.is_ready())) and time.monotonic() < deadline:
        time.sleep(0.005)
    return is_ready


def loses_its_disk(s: changes.Play, victim: Machine, unreached: list[Machine]) -> None:
    """Returns the moment that it says it is ready. For three seconds it cannot reach those machines."""
    s.kill(victim)
    nodes.forget(s, [victim])
    s.cut([victim], unreached, calls_only=True)
    s.start(victim)
    if not is_soon_ready(victim, 3):
        s.heal()
        s.expect("recovers-unaided", f"{victim.name} is ready", partial(is_soon_ready, victim, 40))


def every_disk_in_turn(s: changes.Play, roles: list[str]) -> None:
    """The last writes are on a bare majority. Then every disk goes, each as soon as the last server is ready."""
    members = [machine for role in roles for machine in s.all(role)]
    nodes.stop_marks(s, members)
    behind = [it for role in roles for it in s.chance.sample(s.all(role), (len(s.all(role)) - 1) // 2)]
    s.kill(*behind)
    if "ledger" in roles:
        s.clock.jump(2)
        s.releases("onto a bare majority", "minority-costs-little", slot=s.clock.slot() - 1)
        nodes.stop_marks(s, [])
    s.saves("on a bare majority", "minority-costs-little")
    s.start(*behind)
    holders = [machine for machine in members if machine not in behind]
    s.chance.shuffle(holders)
    for victim in holders + behind:
        loses_its_disk(s, victim, [it for it in holders if it.role == victim.role and s.chance.random() < 0.7])
    s.heal()
    s.clock.set(s.clock.now())


def every_node(s: changes.Play) -> None:
    every_disk_in_turn(s, ["aggregator"])


def every_proposer(s: changes.Play) -> None:
    every_disk_in_turn(s, ["ledger"])


def every_server(s: changes.Play) -> None:
    every_disk_in_turn(s, ["aggregator", "ledger", "witness", "front"])


def every_keeper_and_then_the_issuer(s: changes.Play, is_down: bool = False) -> None:
    early, late = s.new_phone(), s.new_phone()
    s.expect("recovers-unaided", "an account is saved", lambda: s.check_in(early) == "saved")
    for machine in (victims := [*s.chance.sample(s.all("witness"), 4), *s.all("issuer")]):
        machine.back_up()
    play.use_small_chunks(s)
    for _ in range(3):
        s.saves("until the register names some chunks")
    # Each new chunk has the issuer look at the keepers, which is rare at the usual size.
    config = victims[-1].folder / "issuer.toml"
    config.write_text(config.read_text().replace("chunk_every_bytes", "# chunk_every_bytes"))
    s.restart(victims[-1])
    s.expect("recovers-unaided", "another is saved", lambda: s.check_in(late) == "saved")
    s.kill(*s.all("issuer") * is_down)
    for victim in victims:
        loses_its_disk(s, victim, [])
    s.expect("recovers-unaided", "a new account gets a token", partial(play.gets_a_token, s), 30)
    again = [play.gets_a_token(s, phone.account) for phone in (early, late)]
    s.expect("one-token-an-account", f"their second devices get none {again}", lambda: not any(again))


def every_keeper_while_the_issuer_is_down(s: changes.Play) -> None:
    every_keeper_and_then_the_issuer(s, is_down=True)


def a_copy_runs(s: changes.Play) -> None:
    """The triple's backups run beside it, behind one front, and are left running until their hours are released."""
    triple, front, steps = s.all("aggregator"), s.all("front")[1], []
    s.clock.set(s.clock.now(), speed=s.chance.choice([1, SPEED]))
    for machine in triple:
        machine.back_up()
    s.hold(s.chance.choice([0, 3, 14]))
    twins = play.start_copy(s, s.clock.slot(), front)
    s.expect(
        "copies-are-counted",
        "the copy gives receipts",
        lambda: sum(s.gauge(twin, "saved_uploads_total") for twin in twins) >= 20,
        40,
    )
    for step in s.chance.sample(["restart", "busiest", "keeper", "ledger", "time"], 5):
        name, these = s.chance.choice([("triple", triple), ("copy", twins)])
        if step in ("restart", "busiest"):
            s.restart(*(these if step == "restart" else s.leading(these)))
        elif step == "time":
            s.clock.jump(2)
        else:
            s.isolate(these, s.all("ledger") if step == "ledger" else s.chance.sample(s.all("witness"), 1))
        steps.append(f"{step} {name}")
        s.hold(s.chance.choice([1, 4]))
    s.say(f"{steps}")
    s.heal()
    s.cluster.network.connect([machine for machine in s.all() if machine not in twins])
    s.restart(front)
    end = s.clock.slot() + 1
    s.clock.set(end * play.HOUR)
    s.releases("for the hours that the copy served", "copies-are-counted", slot=end)
    s.kill(*twins)
    for twin in twins:
        del s.cluster.machines[twin.name]


STEPS: dict[str, list[Callable[[changes.Play], None]]] = {
    "disks-in-turn": [every_node, every_proposer, every_server],
    "keepers-in-turn": [every_keeper_and_then_the_issuer],
    "keepers-without-issuer": [every_keeper_while_the_issuer_is_down],
    "running-copy": [a_copy_runs] * 2,
}
SCENARIOS = {
    f"{name}-{seed}": (
        partial(nodes.in_turn, steps=steps),
        {"start_hour": seed * 5 % 23, "replicas": 5 if seed % 4 == 0 else 3},
    )
    for seed in range(1, 49)
    for name, steps in STEPS.items()
    if play.CORE == "segments"
}
