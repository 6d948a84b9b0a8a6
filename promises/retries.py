"""Uploads that are sent again hours later: their verdicts, and the outages that must not close their slots."""

import copy
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import changes
import play
from harness import routes

Phone = Any


class Unsent(routes.Route):
    def upload(self, upload: bytes, gateway: bytes | None) -> None:
        """The upload is lost on its way."""


def sealed_unsent(s: changes.Play, count: int) -> list[Phone]:
    phones = [s.new_phone() for _ in range(count)]

    def has_sealed(phone: Phone) -> bool:
        with Unsent(s.site, s.site.addresses("relays")[0], s.chance) as route:
            phone.wake(route)
        return bool(phone.pending)

    s.cluster.wait_until("phones seal", lambda: all([has_sealed(phone) for phone in phones if not phone.pending]))
    return phones


def verdicts(s: changes.Play, phones: list[Phone]) -> set[str]:
    """Sends each phone's upload once, and keeps the answer from the phone."""

    def verdict(phone: Phone) -> str:
        with routes.Route(s.site, s.site.addresses("relays")[0], s.chance) as route:
            return str(phone.sealed.upload.receipts.get(route.post(phone.sealed.upload.body), "none"))

    with ThreadPoolExecutor(len(phones)) as pool:
        return set(pool.map(verdict, phones))


def are_told(s: changes.Play, phones: list[Phone], wanted: str, rule: str, when: str) -> None:
    heard: set[str] = set()

    def are_answered() -> bool:
        heard.update(said := verdicts(s, phones))
        return "none" not in said

    if s.expect(rule, f"{len(phones)} uploads get receipts {when}", are_answered, 40):
        s.expect(rule, f"they say `{wanted}` {when} {sorted(heard)}", lambda: heard - {"none"} == {wanted})


def harm(s: changes.Play, meanwhile: Callable[[], object]) -> str:
    """One drawn fault, which costs no group more than a minority of its disks."""
    step = s.chance.choice(["power", "one disk", "one disk", "ledger down", "ledger's disks", "strike", "strike"])
    if step == "strike":
        done, undo = changes.strike(s, None)
        meanwhile()
        undo()
        return str(done)
    victims = {"power": s.all(), "one disk": s.ranked("aggregator")}.get(step, s.all("ledger"))
    s.kill(*victims)
    if step == "ledger's disks":
        s.lose_majority(None)
    for machine in {"one disk": victims[:1], "ledger's disks": victims}.get(step, []):
        s.chance.choice([machine.old_disk, machine.empty_disk])()
    if step == "ledger down":
        meanwhile()
    s.start(*victims)
    meanwhile()
    return str(step)


def late_retries(s: changes.Play) -> None:
    """Some uploads were saved and lost their receipts, and some never arrived. Each is sent again, through faults."""
    for number in range(2):
        for machine in s.all("aggregator") + s.all("ledger"):
            machine.back_up()
        s.clock.set(s.clock.now(), speed=20)
        counted, missing, first_tried_late = sealed_unsent(s, 12), sealed_unsent(s, 12), sealed_unsent(s, 12)
        are_told(s, counted, "saved", "verdicts-come", "in their hour")
        slots = [phone.pending.slot for phone in counted + missing + first_tried_late]
        s.clock.set((max(slots) + 1) * play.HOUR)
        s.say(harm(s, partial(verdicts, s, counted)))
        s.well("before the close")
        s.clock.jump(1)
        s.releases("for their hour", slot=max(slots) + 1)
        end = (min(slots) // 24 + 2) * play.DAY
        for when, at in [
            ("after the close", 0),
            ("on the next day", end - 22 * play.HOUR),
            ("in its last hour", end - 3000),
        ]:
            s.clock.set(max(s.clock.now(), at), speed=20)
            s.say(harm(s, partial(verdicts, s, counted + missing)))
            are_told(s, counted, "saved", "verdicts-come", when)
            are_told(s, missing, "refused", "verdicts-come", when)
            s.well(when)
        as_they_were = [copy.copy(phone) for phone in counted + missing + first_tried_late]
        # The phones hear at last. Those that were refused carry their warnings into today's upload.
        for phone in counted + missing:
            s.check_in(phone)
        outcomes = {s.check_in(phone) for phone in counted + missing}
        s.expect("no-day-lost", f"each then saves today's upload {outcomes}", partial({"saved"}.__eq__, outcomes))
        s.clock.set(max(s.clock.now(), end + play.DAY * (max(slots) // 24 - min(slots) // 24)) + play.HOUR)
        s.well(f"after round {number}")
        said = verdicts(s, as_they_were)
        s.expect("verdicts-end", f"an expired key gives no receipt {said}", partial({"none"}.__eq__, said))


def retries_after_a_rollback(s: changes.Play) -> None:
    """A group goes back to before an hour's uploads, before or after its close. check.py judges what retries hear."""
    group = s.all("aggregator")
    for is_closed in s.chance.sample([False, True] * 2, 4):
        s.clock.set(s.clock.now(), speed=20)
        for machine in group:
            machine.back_up()
        counted, missing = sealed_unsent(s, 12), sealed_unsent(s, 12)
        are_told(s, counted, "saved", "verdicts-come", "in their hour")
        if is_closed:
            s.clock.jump(2)
            s.releases("for their hour", slot=max(phone.pending.slot for phone in missing) + 1)
            are_told(s, missing, "refused", "verdicts-come", "after the close")
        s.kill(*group, *s.all("front"))
        s.lose_majority(0)
        for machine in s.chance.sample(group, s.chance.choice([2, 3, 3])):
            machine.old_disk()
        s.start(*group, *s.all("front"))
        s.clock.set(s.clock.now())
        heard = set()
        for _ in range(4):
            heard |= verdicts(s, counted)
            verdicts(s, missing)
            s.hold(1.5)
        play.serves_a_new_hour(s, "after the rollback")
        heard |= verdicts(s, counted)
        s.expect(
            "verdicts-are-final", f"no saved upload is then refused {heard}", partial(heard.isdisjoint, ["refused"])
        )
        s.go_to(1)
        s.well("on the next day")
        for phone in (counted + missing) * 2:
            s.check_in(phone, 2)


def retries_after_the_last_release(s: changes.Play) -> None:
    """A group loses its disks on the day after some uploads, when no release needs their slot any more."""
    group, counted = s.all("aggregator"), sealed_unsent(s, 12)
    for machine in group:
        machine.back_up()
    are_told(s, counted, "saved", "verdicts-come", "in their hour")
    for _ in range(2):
        s.clock.jump(13)
        s.releases("13 hours later")
    s.kill(*group)
    s.lose_majority(0)
    for machine in group:
        machine.old_disk()
    s.start(*group)
    s.well("after the rollback")
    s.say(f"the retries hear {verdicts(s, counted)}")


def unseen_outages(s: changes.Play) -> None:
    """Each outage begins just after phones have sealed, and lasts seven hours. They must still be saved after it."""
    fronts, relays, ledgers, group = (s.all(role) for role in ["front", "relay", "ledger", "aggregator"])
    outages: dict[str, Callable[[], object]] = {
        "the relay is frozen": lambda: relays[0].signal(signal.SIGSTOP),
        "the relay cannot reach the fronts": lambda: s.isolate(relays, fronts),
        "the fronts cannot reach the group": lambda: s.isolate(fronts, group),
        "the group's answers do not reach the fronts": lambda: s.cut(group, fronts),
        "the group cannot reach two witnesses": lambda: s.isolate(group, s.all("witness")[:2]),
        "the fronts and the ledger are down": lambda: s.kill(*fronts, *ledgers),
    }
    for name in s.chance.sample(list(outages), len(outages)):
        s.clock.set(s.clock.now(), speed=20)
        waiting = sealed_unsent(s, 12)
        outages[name]()
        s.clock.set(s.clock.now())
        s.hold(2)
        s.clock.jump(5)
        s.restart(*s.chance.choice([[], group, group[:1], [machine for machine in ledgers if machine.process]]))
        s.hold(16)
        s.clock.set(s.clock.now(), speed=60)
        play.mend(s, relays)
        s.start(*[machine for machine in s.all() if not machine.process])
        s.saves(f"after {name}")
        # The SDK waits up to 15 minutes between tries.
        s.clock.set(s.clock.now() + 900, speed=60)
        s.hold(2)
        are_told(s, waiting, "saved", "no-day-lost", f"after {name}")
        s.clock.set(s.clock.now())
        s.releases(f"after {name}", slot=max(phone.pending.slot for phone in waiting) + 1)
    s.cut(group, fronts[:1])
    s.clock.jump(1)
    s.releases("while one front gets no answers", "minority-costs-little")
    s.heal()
    s.cut(ledgers, relays, calls_only=True)
    s.saves("while no probe gets through", "probes-stop-nothing")
    hour = s.clock.slot()
    s.clock.jump(25)
    s.releases("a day late, though no probe gets through", "probes-stop-nothing", slot=hour + 1)
    s.heal()
    s.well("at the end")


SCENARIOS = {
    f"{script.__name__.replace('_', '-')}-{seed}": (script, {"start_hour": seed * 5 % 20, "groups": groups})
    for seed in range(1, 49)
    for script, groups in [(late_retries, 1 + seed % 2), (retries_after_a_rollback, 1), (unseen_outages, 1)]
}
SCENARIOS["retries-after-the-last-release"] = retries_after_the_last_release, {"start_hour": 2}
