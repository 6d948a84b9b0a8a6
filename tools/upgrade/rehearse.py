"""Usage: rehearse.py [START ...]

Takes earlier releases to the code in target/debug, under one unbroken load and as the manual says.
This is `make upgrade-test`. Each release's own programs make and run its deployment. One that has Raft, or lacks TLS,
goes by way of the bridge's. The folder stays if a check fails.
"""

import hashlib
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_deployment import OLD, OLD_TALLY, REPOSITORY, Failed, LocalDeployment, demand, eventually, released

NEW = REPOSITORY / "target/debug/tally"
BRIDGE, _ = released("2163fe1d")
WORKLOAD = Path(__file__).with_name("workload.toml")
# For the fleet to log its jobs and sign its phones' tokens.
SET_UP_S = 90
DAY_S = 48
CHECK_INS_PER_S = 20


@dataclass(frozen=True)
class Start:
    """A release's `tally` and SDK, and the core of the deployment that it makes. Release 0.1 has no choice."""

    program: Path
    sdk: Path
    core: str | None
    has_tls: bool

    @property
    def has_raft(self) -> bool:
        return self.core != "segments"

    @property
    def needs_bridge(self) -> bool:
        return self.has_raft or not self.has_tls

    @property
    def player(self) -> Path:
        """Whose phones, analysts and judge make the load. Those from before TLS cannot outlast a rotation."""
        return self.program if self.has_tls else BRIDGE

    @property
    def days(self) -> int:
        """A Raft group stays for nine days, and each new build serves from the second day after its upgrade."""
        return 10 + (10 if self.has_raft else 0) + (0 if self.has_tls else 5)


STARTS = {
    "a628eab1": Start(OLD_TALLY, OLD / "python", None, has_tls=False),
    "0a02a54c-raft": Start(*released("0a02a54c"), "raft", has_tls=False),
    "0a02a54c-segments": Start(*released("0a02a54c"), "segments", has_tls=False),
    "259f7c71-raft": Start(*released("259f7c71"), "raft", has_tls=True),
    "259f7c71-segments": Start(*released("259f7c71"), "segments", has_tls=True),
    "2163fe1d": Start(*released("2163fe1d"), "segments", has_tls=True),
}


def cross_the_bridge(site: LocalDeployment, start: Start) -> None:
    """The four steps of CHANGELOG.md."""
    if site.program == OLD_TALLY:
        restart_from_0_1(site)
    else:
        restart_on(site, BRIDGE)
    if not start.has_tls:
        end_plain_text(site)
    if start.has_raft:
        upgrade_the_build(site)
        refusal = subprocess.run([NEW, "status"], cwd=site.folder, capture_output=True, text=True, check=False)
        demand(refusal.returncode and "2163fe1d" in refusal.stderr, f"Raft is not refused: {refusal}")
    for group in re.findall(r"`tally group remove (\d+)`", site.insist("migrate").decode()):
        site.insist(f"group remove {group}", patience_s=12 * DAY_S)
    site.stop(*(site.running.keys() - site.machines()))
    site.insist("migrate --finish")
    say(site, "The migration is finished.")


def restart_on(site: LocalDeployment, program: Path) -> None:
    site.program = program
    issuers = [name for name in site.machines() if name.startswith("issuer")]
    site.restart(*(name for name in site.machines() if name not in issuers))
    if program == NEW:
        site.insist("migrate")
    site.restart(*issuers)
    say(site, f"Every machine runs {program}.")


def upgrade_the_build(site: LocalDeployment) -> None:
    site.tally(f"upgrade {aggregator(site.program)} --commit next")
    say(site, "Its aggregator is ready.")


def aggregator(program: Path) -> Path:
    return program.with_name("tally-aggregator")


def say(site: LocalDeployment, news: str) -> None:
    print(time.strftime("%d %B, %H:%M:", time.gmtime(site.now())), news)


def restart_from_0_1(site: LocalDeployment) -> None:
    witnesses, ledgers = ([it for it in site.machines() if it.startswith(role)] for role in ("witness", "ledger"))
    for witness in witnesses:
        site.stop(witness)
        site.program = BRIDGE
        site.start()
        site.program = OLD_TALLY
        site.insist("status")
    site.program = BRIDGE
    deployment = site.folder / "tally-local"
    for ledger in deployment.glob("machines/ledger-*"):
        shutil.copy(deployment / "public/relays.txt", ledger / "probes.txt")
        shutil.copy(deployment / "public/ca.pem", ledger / "probes-ca.pem")
    site.stop(*ledgers)
    site.start()
    eventually(lambda: demand_no_fault_but_probes(site))
    aggregators = [name for name in site.machines() if name.startswith("aggregator")]
    for name in aggregators:
        site.stop(name)
        site.start()
        eventually(lambda: demand_no_fault_but_probes(site))
    site.restart(*(name for name in site.machines() if name not in witnesses + ledgers + aggregators))


def demand_no_fault_but_probes(site: LocalDeployment) -> None:
    """Probes fail until the fronts have left 0.1, and `tally status` says so."""
    try:
        site.tally("status")
    except Failed as failure:
        causes = re.findall(r"(?:error|also): (.*)", str(failure))
        if not causes or not all("its probes of group" in cause for cause in causes):
            raise


def end_plain_text(site: LocalDeployment) -> None:
    """The steps for TLS in CHANGELOG.md."""
    demand(b"without TLS" in site.insist("status"), "`tally status` does not ask for a rotation")
    for step in ("add", "switch", "retire"):
        site.tally(f"role-tokens {step}")
        site.restart(*site.machines())
    demand(b"without TLS" not in site.insist("status"), "links may still do without TLS")
    say(site, "Every server refuses plain text.")


def under_load(site: LocalDeployment, start: Start) -> None:
    phase = f"days = {start.days}\nphase = [{{ duration_s = {start.days * DAY_S}, rate = {CHECK_INS_PER_S} }}]\n"
    (site.folder / "workload.toml").write_text(phase + WORKLOAD.read_text())
    start_s = int(time.time()) + SET_UP_S
    fleet = f"fleet --workload workload.toml --start-at {start_s}"
    site.tally(f"{fleet} --write-clock clock.json")
    address = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
    site.tally(f"init --address {address} --test-clock clock.json" + (f" --core {start.core}" if start.core else ""))
    site.start()
    if start.player != start.program:
        # Or the fleet would log its own build, which no group runs.
        site.insist("build publish --commit old")
    line = f"{fleet} --deployment tally-local --report report.json --history history.jsonl"
    with (site.folder / "fleet.log").open("wb") as log:
        load = subprocess.Popen([start.player, *line.split()], cwd=site.folder, stdout=log, stderr=log)
    try:
        # Until the old release has closed some slots and made a release.
        time.sleep(max(0, start_s + 20 - time.time()))
        demand(load.poll() is None, "the fleet has ended early; see fleet.log")
        site.insist("status")
        if start.needs_bridge:
            cross_the_bridge(site, start)
        restart_on(site, NEW)
        upgrade_the_build(site)
        demand(load.poll() is None, "the load ended before the steps did")
        demand(load.wait() == 0, "the fleet's judge has found a broken promise; see fleet.log")
    finally:
        load.kill()


def check_the_run(folder: Path, start: Start) -> None:
    report = json.loads((folder / "report.json").read_text())
    checks = {it["check"]: it["checked"] for promise in report["judgement"]["promises"] for it in promise["checks"]}
    saved, releases = report["acknowledged"], report["releases"]
    demand(report["ok"] and checks["acknowledged-counted"] >= saved, "the judge did not see every upload counted once")
    # An hour takes two seconds, so a phone that loses two receipts finds its slot closed, as the judge checks.
    refused = report["refused"]
    demand(set(refused) <= {"closed"} and refused.get("closed", 0) <= saved / 200, f"phones were refused: {refused}")
    demand(releases["released"] == sum(releases.values()), f"some releases did not come out: {releases}")

    events = [json.loads(line) for line in (folder / "history.jsonl").read_text().splitlines()]
    builds = {it["key"]["key"]: it["key"]["build"] for it in events if "key" in it}
    sealed_to = {it["sealed"]["serial"]: builds[it["sealed"]["key"]] for it in events if "sealed" in it}
    programs = [start.program, *([BRIDGE] if start.has_raft else []), NEW]
    measurements = [hashlib.sha256(aggregator(program).read_bytes()).hexdigest() for program in programs]
    demand(set(sealed_to.values()) == set(measurements), "some build took no uploads before the load ended")
    # So `closed` may hide a receipt, and never a loss.
    uncounted = sealed_to.keys() - counted_serials(events)
    demand(not uncounted, f"these uploads were never counted: {sorted(uncounted)}")
    attempts = (it["attempt"] for it in events if "attempt" in it)
    said_closed = {sealed_to[it["serial"]] for it in attempts if it["answer"] == "closed"}
    demand(said_closed <= {measurements[0]}, "a later build said `closed`, where it owes a verdict")
    print(f"{len(sealed_to)} uploads were counted once, by {len(set(measurements))} builds. All releases came out.")


def counted_serials(events: list[dict[str, Any]]) -> set[int]:
    """The fleet's first job has a cohort for each upload."""
    rows = {it["numbers"]["numbers"]: it["numbers"]["rows"] for it in events if "numbers" in it}
    replies = (it["asked"]["reply"] for it in events if "asked" in it and it["asked"]["job"] == 0)
    return {serial for it in replies if isinstance(it, dict) and "released" in it for serial, _ in rows[it["released"]]}


def check_in_with_the_old_sdk(site: LocalDeployment) -> None:
    """After the load, since the judge would find an upload that its fleet did not send."""
    site.install_phones(["old"])
    site.phones("warn", ["old"])
    site.phones("check-in", ["old"], expect="saved")
    print("The old SDK gets `saved` from nodes.")


def rehearse(name: str) -> None:
    start, folder = STARTS[name], Path(tempfile.mkdtemp(prefix="tally-upgrade-"))
    print(f"Upgrading {name} in {folder}, which takes about {(SET_UP_S + start.days * DAY_S) // 60 + 1} minutes.")
    with LocalDeployment(folder, start.program, start.sdk) as site:
        under_load(site, start)
        check_the_run(folder, start)
        site.set_clock(site.now(), 0)
        check_in_with_the_old_sdk(site)
        site.insist("audit entries")
    set_aside = list(folder.rglob("*aside*"))
    demand(not set_aside, f"data was set aside: {set_aside}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    for name in sys.argv[1:] or STARTS:
        rehearse(name)
