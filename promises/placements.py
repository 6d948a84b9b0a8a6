"""The two placements of docs/witnesses.md that have keepers apart: beside Tally's witnesses, and behind stock ones."""

import re
import shutil
import time
from pathlib import Path

import changes
import play
from harness import machines
from harness.clock import SPEED
from stock_witness import StockWitness

machines.PORTS["keeper"] = 1


class Play(changes.Play):
    def __init__(self, name: str, folder: Path, tally: Path) -> None:
        super().__init__(name, folder, tally)
        text = (self.site.deployment / "admin/topology.toml").read_text()
        address = self.site.addresses("fronts")[0].split(":")[0]
        self.stock = [StockWitness(f"stock-{n}", address, self.clock.now) for n in range(4) if "stock" in name]
        if self.stock:
            text = re.sub(r'\[\[machine]]\nname = "witness-\d"\n.*\n\n\[machine.witness]\n.*\n', "", text)
        for witness in self.stock:
            text += f'\n[[stock_witness]]\nkey = "{witness.key}"\nurl = "{witness.url}"\n'
        for n in range(1, 5):
            text += f'\n[[machine]]\nname = "keeper-{n}"\naddress = "{address}"\nkeeper = {{ port = {7390 + n} }}\n'
        (folder / "topology.toml").write_text(text)
        shutil.rmtree(self.site.deployment)
        self.cluster.insist("init", "--topology", folder / "topology.toml", "--test-clock", self.clock.path)

    def leave_down(self, count: int) -> None:
        """That many witnesses are down from now on, and the others up."""
        for at, witness in enumerate(self.chance.sample(self.stock or self.all("witness"), 4)):
            if self.stock:
                witness.is_down = at < count
            elif at < count:
                self.kill(witness)
            elif not witness.process:
                self.start(witness)


def witnesses_down(s: Play) -> None:
    """Tally's own witnesses keep the issuer's register, so without them only phones that hold tokens can upload."""

    def saves(when: str) -> None:
        if s.stock:
            s.saves(when, "receipts-need-only-keepers")
        phones, deadline = [stocked.pop() for _ in range(40)], time.monotonic() + 30
        are_saved = all(s.check_in(phone) == "saved" for phone in phones) and time.monotonic() < deadline
        s.expect("receipts-need-only-keepers", f"40 phones with tokens are saved in 30 s {when}", lambda: are_saved)

    stocked = s.stocked_phones(90)
    s.leave_down(4)
    s.hold(2)
    saves("while every witness is down")
    s.restart(s.ranked("aggregator")[0])
    saves("after a node's restart while every witness is down")
    # A cold start reads its own nonce in a witnessed checkpoint before it counts.
    s.restart(*s.all("aggregator"))
    s.saves_nothing("after a cold start while every witness is down", "no-receipt-without-witnesses")
    waiting = s.sealed_phones(stocked=stocked)
    s.expect("no-receipt-without-witnesses", "nor are ten phones with tokens", lambda: len(waiting) == 10)
    s.alarms("while every witness is down")
    s.leave_down(1)
    s.saves("with three witnesses", "three-witnesses-suffice")
    s.releases("with three witnesses", "three-witnesses-suffice")


def keepers_down(s: Play) -> None:
    first, second = s.chance.sample(s.all("keeper"), 2)
    s.disk([first], "hang")
    s.saves("while one keeper's disk hangs", "minority-costs-little")
    s.kill(second)
    s.saves_nothing("while another is down too", "no-receipt-without-witnesses")
    s.alarms("while two keepers are out")
    s.disk([first], None)
    second.empty_disk()
    s.start(second)


def goes_back(s: Play, role: str) -> None:
    """One keeper misses the last writes. That role's disks are then restored, and another keeper forgets."""
    (absent, forgetful, late, _), members = s.chance.sample(s.all("keeper"), 4), s.all(role)
    # The ledger is given a watermark every ten minutes, so at this speed only the keepers know.
    s.clock.set(s.clock.now(), speed=1 if role == "aggregator" else SPEED)
    for machine in [*members, forgetful]:
        machine.back_up()
    s.isolate([absent])
    s.saves("while one keeper is cut off", "minority-costs-little")
    s.hold(3)
    s.kill(*s.all())
    s.lose_majority(0 if role == "aggregator" else None)
    for machine in members:
        machine.old_disk()
    s.chance.choice([forgetful.old_disk, forgetful.empty_disk])()
    s.heal()
    s.start(*[machine for machine in s.all() if machine is not late])
    s.hold(6)
    s.start(late)
    s.clock.set(s.clock.now())
    play.serves_a_new_hour(s, f"after the restore of every {role}")


def group_goes_back(s: Play) -> None:
    goes_back(s, "aggregator")


def ledger_goes_back(s: Play) -> None:
    goes_back(s, "ledger")


def keepers_go_back_with_the_ledger(s: Play) -> None:
    """Tally's witnesses give the log back. Behind stock ones, the operator does."""
    for machine in (lost := s.all("ledger") + s.all("keeper")):
        machine.back_up()
    s.hold(6)
    # The copy must be as long as what the witnesses have cosigned.
    s.leave_down(4)
    s.hold(2)
    s.kill(*lost)
    s.lose_majority(None)
    for machine in lost:
        machine.old_disk()
    s.leave_down(0)
    s.start(*lost)
    if s.stock:
        s.expect(
            "status-names-the-cause",
            "it asks for a refill",
            lambda: "refill-ledger" in s.cluster.command("status").stderr,
            40,
        )
        s.cluster.insist("refill-ledger")
    play.serves_a_new_hour(s, "after the restore of the ledger and the keepers")


def placement(s: Play) -> None:
    steps = [witnesses_down, keepers_down, group_goes_back, ledger_goes_back, keepers_go_back_with_the_ledger]
    for step in s.chance.sample(steps, len(steps)):
        step(s)
        s.leave_down(0)
        s.well(f"after {step.__name__}")
    strange = {request for witness in s.stock for request in witness.strange}
    s.expect("stock-witnesses-suffice", f"they get only checkpoints, and no token {strange}", lambda: not strange)
    s.status("at the end")


SCENARIOS = {
    f"{name}-{seed}": (placement, {"start_hour": seed * 5 % 23})
    for seed in range(1, 49)
    for name in ["keepers-apart", "stock-witnesses"]
}
