"""The configuration is changed while nodes fail, and the ledger and the fronts then lose their disks."""

import hashlib
import secrets
import shutil
import subprocess
from collections.abc import Callable
from functools import partial

import changes
import retries
from harness import engineer, routes
from phone.refusal import Refusal


def lose_disks(s: changes.Play) -> None:
    ledgers, fronts, witness = s.all("ledger"), s.all("front"), s.chance.choice(s.all("witness"))
    s.kill(*(lost := ledgers + s.chance.choice([[], fronts, fronts]) + [witness] * s.chance.randrange(2)))
    s.lose_majority(None)
    for machine in lost:
        s.chance.choice([machine.old_disk, machine.old_disk, machine.empty_disk])()
    s.start(*lost)
    s.say(f"{[machine.name for machine in lost]} lose their disks")


def ends_well(s: changes.Play) -> None:
    """Only a build's binary has to be published again after such losses."""
    s.cluster.insist("build", "publish", "--commit", "first")
    s.status("at the end")
    s.audit("at the end")


def configurations(s: changes.Play) -> None:
    """Whatever a command has acknowledged must hold ever after. Of two edits of one version, at most one may."""
    asker, facts = engineer.Engineer(s.site), dict[str, Callable[[], bool]]()
    columns: list[str] = []

    def statuses(token: str) -> set[int]:
        return {asker.call(front, "/api/jobs", token=token).status for front in asker.fronts}

    def edit(text: str, token: str) -> Callable[[], tuple[int | None, str]]:
        digest = hashlib.sha256(token.encode()).hexdigest()
        (file := s.site.folder / f"{digest}.toml").write_text(
            f'{text}\n[[fronts.grants]]\nrole = "reader"\nsha256 = "{digest}"\n'
        )
        finish: Callable[[], tuple[int | None, str]] = s.attempt("config", "apply", file, limit_s=15)
        return finish

    def race(name: str) -> None:
        text, tokens = s.cluster.insist("config", "show"), [secrets.token_hex(32) for _ in range(3)]
        racers = [edit(text, token) for token in tokens]
        s.restart(*s.all("ledger")[: s.chance.randrange(3)])
        won = [token for token, finish in zip(tokens, racers, strict=True) if finish()[0] == 0]
        s.expect("one-edit-wins", f"{len(won)} of three edits of one version succeed", lambda: len(won) <= 1)
        facts[f"{name} has at most one winner"] = lambda: sum(statuses(token) != {401} for token in tokens) <= 1
        facts[f"the winner of {name} works"] = lambda: all(statuses(token) == {200} for token in won)

    def create(name: str) -> None:
        token = s.cluster.insist("token", "create", name, "--role", "reader").strip()
        facts[f"the token {name} works"] = lambda: statuses(token) == {200}

    def revoke(name: str) -> None:
        token = s.cluster.insist("token", "create", name, "--role", "reader").strip()
        for machine in s.all("ledger") + s.all("front"):
            machine.back_up()
        s.cluster.insist("token", "revoke", name)
        facts[f"the token {name} is refused"] = lambda: statuses(token) == {401}

    def weigh(name: str) -> None:
        weight = s.chance.randint(51, 255)
        s.cluster.insist("group", "weigh", f"1={weight}")
        # With tokens, a weight is in effect only from the day after tomorrow, which this run does not reach.
        facts["the last weight holds"] = lambda: f"will weigh {weight} " in s.cluster.insist("group", "list")

    def widen(name: str) -> None:
        columns.append(column := f"column_{secrets.token_hex(6)}")
        added = (
            f'\n[[column]]\nname = "{column}"\nabout = "New"\nof = "warnings"\nvalues = ["a", "b"]\noptional = true\n'
        )
        (file := s.site.folder / "schema.toml").write_text(s.cluster.insist("schema", "show") + added)
        s.cluster.insist("schema", "apply", file)
        facts[f"the schema has the column of {name}"] = lambda: column in s.cluster.insist("schema", "show")

    s.clock.set(s.clock.now(), speed=100)
    for machine in s.all("ledger") + s.all("front") + s.all("witness"):
        machine.back_up()
    for number, change in enumerate(s.chance.sample([race, race, race, create, revoke, weigh, weigh, widen], 8)):
        s.isolate(s.all("ledger"), s.chance.sample(s.all("witness"), 1))
        change(f"{change.__name__}-{number}")
        lose_disks(s)
        s.heal()
        s.well(f"after {change.__name__}")
        for what, holds in facts.items():
            s.expect("settings-stay", what, holds, 5)
    text = s.cluster.insist("config", "show")
    s.kill(*(absent := s.chance.sample(s.all("witness"), 2)))
    status, _ = edit(text, secrets.token_hex(32))()
    s.expect("settings-need-witnesses", "no edit succeeds while two witnesses are down", lambda: status != 0)
    s.start(*absent)
    s.clock.set(s.clock.now())
    s.well("at the end")
    public = b"".join(path.read_bytes() for it in s.all("witness") for path in it.disk.rglob("registers"))
    is_hidden = b"census" in public and not any(column.encode() in public for column in columns)
    s.expect("nothing-in-the-clear", "the log has the jobs in the clear, and not the schema", lambda: is_hidden)
    ends_well(s)


def gateway_keys(s: changes.Play) -> None:
    """O7v. A key is added and abandoned, and another goes on offer. An old copy of `admin/` has the first."""

    def on_offer() -> bytes | None:
        with routes.Route(s.site, s.site.addresses("relays")[0], s.chance) as route:
            try:
                key: bytes = s.new_phone().refresh(route, s.clock.now()).offer.gateway
            except Refusal:
                return None
        return key

    def restart_fronts() -> None:
        for front in s.all("front"):
            s.restart(front)
            s.cluster.wait_until("the front is ready", front.is_ready)

    def pass_days(count: int, keys: set[bytes | None]) -> None:
        for _ in range(count):
            s.clock.jump(24)
            s.well("a day later")
            s.expect("gateway-key-stays", "the key on offer is the right one", lambda: on_offer() in keys - {None}, 5)

    first, old = on_offer(), s.site.folder / "old-folder"
    for machine in s.all("ledger") + s.all("front") + s.all("witness"):
        machine.back_up()
    s.cluster.insist("gateway", "add")
    restart_fronts()
    shutil.copytree(s.site.deployment, old, ignore=shutil.ignore_patterns("data", "tally-aggregator"))
    s.cluster.insist("gateway", "add")
    restart_fronts()
    offer_old = partial(subprocess.run, [s.cluster.tally, "gateway", "offer", "--dir", old], capture_output=True)
    s.expect("gateway-key-stays", "the old folder cannot offer its key", lambda: offer_old().returncode)
    s.clock.set(s.clock.now(), speed=20)
    waiting = retries.sealed_unsent(s, 12)
    for phone in waiting:
        phone.gateway = first
    _, undo = changes.strike(s, None)
    finish = s.attempt("gateway", "offer")
    s.hold(2)
    undo()
    if finish()[0] != 0:
        s.cluster.insist("gateway", "offer")
    s.well("after the offer")
    lose_disks(s)
    s.well("after the loss")
    s.cluster.command("gateway", "retire")
    restart_fronts()
    outcomes = {s.check_in(phone) for phone in waiting}
    s.expect("no-day-lost", f"uploads to the old key are saved {outcomes}", lambda: outcomes == {"saved"})
    s.clock.jump(24)
    s.expect("gateway-key-stays", "a new key is on offer", lambda: on_offer() not in (None, first), 30)
    second = on_offer()
    for _ in range(3):
        lose_disks(s)
        s.well("after the loss")
        s.expect("gateway-key-stays", "the old folder cannot offer its key", lambda: offer_old().returncode)
        pass_days(1, {second})
    s.cluster.insist("gateway", "retire")
    restart_fronts()
    lose_disks(s)
    pass_days(1, {second})
    ends_well(s)


SCENARIOS = {
    f"{script.__name__.replace('_', '-')}-{seed}": (
        script,
        {"start_hour": seed * 7 % 20, "groups": groups},
    )
    for seed in range(1, 49)
    for script, groups in [(configurations, 2), (gateway_keys, 1)]
}
