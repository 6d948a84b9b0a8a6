"""Faults aimed at segments. Each must leave every release whole, so none is recorded as the loss of a majority."""

import signal
from collections.abc import Callable
from functools import partial
from typing import Any

import changes
import play
import retries

Machine = Any


def sites(s: changes.Play) -> list[list[Machine]]:
    """Three sites, each with a node, a proposer and a keeper. The first has the busy node and the log's holder."""
    roles = s.ranked("aggregator"), s.ranked("ledger"), s.chance.sample(s.all("witness"), 3)
    return [list(site) for site in zip(*roles, strict=True)]


def stop_marks(s: changes.Play, backed_up: list[Machine]) -> None:
    """A writer logs a mark every ten minutes, so at this speed only keepers and stores know of the next uploads."""
    s.clock.set(s.clock.now(), speed=1)
    for machine in backed_up:
        machine.back_up()


def forget(s: changes.Play, machines: list[Machine]) -> None:
    for machine in machines:
        (harm := s.chance.choice([machine.old_disk, machine.empty_disk]))()
        s.say(f"{machine.name}: {harm.__name__}")


def one_site_fails(s: changes.Play) -> None:
    site, how = sites(s)[0], s.chance.choice(["frozen", "cut off", "on hung disks"])
    if how == "frozen":
        for machine in site:
            machine.signal(signal.SIGSTOP)
    elif how == "cut off":
        s.isolate(site)
    else:
        s.disk(site, "hang")
    s.saves(f"while the busy site is {how}", "minority-costs-little")
    s.clock.jump(2)
    s.releases(f"while the busy site is {how}", "minority-costs-little", slot=s.clock.slot() - 1)
    play.mend(s, site)


def old_site_beside_an_absent_one(s: changes.Play) -> None:
    old, absent, other = sites(s)
    stop_marks(s, old)
    s.isolate(other[:1])
    s.saves("on two stores", "minority-costs-little")
    s.kill(*old, *absent)
    for machine in old:
        machine.old_disk()
    s.heal()
    s.start(*old)
    s.clock.set(s.clock.now())
    s.saves("with one site on old disks, and another away", "segments-resume")
    s.clock.jump(2)
    s.hold(6)
    s.start(*absent)


def keepers_forget_beside_a_bad_store(s: changes.Play) -> None:
    """The last batches are on two stores. One forgets, as do up to four keepers, and the other boots two hours late."""
    busy, second, behind = s.ranked("aggregator")
    (bad, late), keepers = s.chance.sample([busy, second], 2), s.chance.sample(s.all("witness"), s.chance.randint(2, 4))
    stop_marks(s, [bad, *keepers])
    s.kill(behind)
    s.saves("on two stores", "minority-costs-little")
    s.kill(bad, late, *s.all("witness"), *s.all("front"))
    forget(s, [bad, *keepers])
    s.start(bad, behind, *s.all("witness"), *s.all("front"))
    s.clock.set(s.clock.now())
    s.saves(f"after {len(keepers)} keepers and a store forgot, without {late.name}", "segments-resume")
    s.clock.jump(2)
    s.hold(6)
    s.start(late)


def restarts_without_the_ledger(s: changes.Play) -> None:
    s.kill(*s.all("ledger"))
    for node in s.ranked("aggregator"):
        s.chance.choice([node.stop, partial(s.kill, node)])()
        s.start(node)
        s.expect("ledger-outage-saves", f"{node.name} is ready again without the ledger", node.is_ready, 20)
        s.saves(f"after {node.name} restarts without the ledger", "ledger-outage-saves")
    s.start(*s.all("ledger"))


def two_keepers_return_empty(s: changes.Play) -> None:
    s.kill(*(keepers := s.chance.sample(s.all("witness"), 2)))
    s.saves_nothing("while two keepers are down", "no-receipt-without-witnesses")
    s.alarms("while two keepers are down")
    for keeper in keepers:
        keeper.empty_disk()
    s.start(*keepers)


def never_returns(s: changes.Play) -> None:
    gone, _, behind = s.ranked("aggregator")
    stop_marks(s, [])
    s.kill(behind)
    s.saves("on two stores", "minority-costs-little")
    s.kill(*s.all())
    s.start(*[machine for machine in s.all() if machine is not gone])
    s.clock.set(s.clock.now())
    s.saves("after a power cut from which the busy node does not return", "minority-needs-no-human")
    s.clock.jump(3)
    s.saves("three hours later", "minority-needs-no-human")
    s.alarms("while releases wait for it")
    s.cluster.insist("machine", "lost", gone.name)


def stores_fill(s: changes.Play) -> None:
    nodes = s.ranked("aggregator")
    s.disk(nodes[:1], "full")
    s.saves("while the busy node's disk is full", "minority-costs-little")
    s.clock.jump(2)
    s.releases("while the busy node's disk is full", "minority-costs-little", slot=s.clock.slot() - 1)
    s.disk(nodes, "full")
    s.hold(4)
    s.saves_nothing("while every store is full", "no-receipt-without-a-disk")
    s.alarms("while every store is full")
    s.restart(nodes[0])
    s.clock.jump(2)
    s.hold(4)
    s.disk(nodes, None)


def in_turn(s: changes.Play, steps: list[Callable[[changes.Play], None]]) -> None:
    """Before each step some uploads are saved, and some lost on their way. Both are sent again after their release."""
    for step in s.chance.sample(steps, len(steps)):
        when = f"after {step.__name__}"
        counted, missing = retries.sealed_unsent(s, 4), retries.sealed_unsent(s, 4)
        retries.are_told(s, counted, "saved", "verdicts-come", f"before {step.__name__}")
        step(s)
        s.well(when)
        end = max(phone.pending.slot for phone in counted + missing) + 1
        s.clock.set(max(s.clock.now(), end * play.HOUR))
        if s.releases(when, slot=end):
            retries.are_told(s, counted, "saved", "verdicts-come", when)
            retries.are_told(s, missing, "refused", "verdicts-come", when)


def churn(s: changes.Play) -> None:
    """Faults that overlap, among nodes, keepers and proposers. Any keeper may forget, and one store."""
    nodes, keepers, steps = s.all("aggregator"), s.all("witness"), []
    bad = s.chance.choice(nodes)
    for machine in [bad, *keepers]:
        machine.back_up()
    for _ in range(14):
        step = s.chance.choice(["restart", "restart", "forget", "forget", "freeze", "cut", "hang", "mend", "time"])
        among = [bad, *keepers] if step == "forget" else nodes + keepers + s.all("ledger")
        victims = s.chance.sample(among, s.chance.randint(1, 3))
        if step in ("restart", "forget"):
            s.kill(*victims)
            forget(s, victims * (step == "forget"))
            s.start(*victims)
        elif step == "freeze":
            victims[0].signal(signal.SIGSTOP)
        elif step == "cut":
            s.cut(victims[:1], s.chance.sample(s.all(), 6))
        elif step == "hang":
            s.disk(victims[:1], "hang")
        elif step == "mend":
            play.mend(s, s.all())
        else:
            s.clock.jump(1)
        steps.append(f"{step} {[machine.name for machine in victims]}")
        s.hold(s.chance.choice([0.1, 1, 3]))
    play.mend(s, s.all())
    s.say(f"{steps}")


STEPS: dict[str, list[Callable[[changes.Play], None]]] = {
    "sites": [one_site_fails, old_site_beside_an_absent_one, restarts_without_the_ledger],
    "keepers-forget": [keepers_forget_beside_a_bad_store, keepers_forget_beside_a_bad_store, two_keepers_return_empty],
    "never-returns": [never_returns],
    "stores-fill": [stores_fill],
    "churn": [churn] * 3,
}
SCENARIOS = {
    f"{name}-{seed}": (partial(in_turn, steps=steps), {"start_hour": seed * 5 % 23, "tmpfs": stores_fill in steps})
    for seed in range(1, 49)
    for name, steps in STEPS.items()
}
