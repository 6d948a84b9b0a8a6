"""Usage: rehearse.py [START | START-tls ...]

Upgrades earlier releases to the code in target/debug, under load and as the manual says. This is `make upgrade-test`.
The phones, the analysts and the judge of each run are the earlier release's own. The folder stays if a check fails.
Those from before TLS cannot outlast a rotation of the tokens, so START-tls rotates them under today's fleet.
After the load, every run takes the bridge's remaining steps, and ends on nodes alone.
"""

import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from local_deployment import OLD, OLD_TALLY, REPOSITORY, Failed, LocalDeployment, demand, eventually, released

NEW = REPOSITORY / "target/debug"
WORKLOAD = Path(__file__).with_name("workload.toml")
# For the fleet to log its jobs and sign its phones' tokens.
SET_UP_S = 45
# For each start: its `tally`, its SDK, and any options for `tally init`.
STARTS = {
    "0.1": (OLD_TALLY, OLD / "python", ""),
    "0a02a54c-raft": (*released("0a02a54c"), "--core raft"),
    "0a02a54c-segments": (*released("0a02a54c"), "--core segments"),
    "259f7c71-raft": (*released("259f7c71"), "--core raft"),
    "259f7c71-segments": (*released("259f7c71"), "--core segments"),
}
WITHOUT_TLS = ["0.1", "0a02a54c-raft", "0a02a54c-segments"]
# Protocol seconds in a real one, while the drained groups wait for their week to pass.
WAITING_SPEED = 3600


def upgrade(site: LocalDeployment) -> None:
    """The steps of "Upgrade" in docs/changing.md, and those of CHANGELOG.md."""
    site.insist("status")
    if site.program == OLD_TALLY:
        restart_from_0_1(site)
    else:
        site.program = NEW / "tally"
        site.restart(*site.machines())
    print("Every machine runs the new `tally`.")
    line = f"upgrade {NEW}/tally-aggregator --commit new"
    try:
        site.tally(line)
    except Failed as refusal:
        # The tokens of 0.1 are not rotated yet, so its keepers lack the nodes' key until they restart.
        demand("segments_key" in str(refusal), str(refusal))
        site.restart(*(name for name in site.machines() if name.startswith("witness")))
        site.tally(line)
    print("The new build is ready.")


def restart_from_0_1(site: LocalDeployment) -> None:
    witnesses, ledgers = ([it for it in site.machines() if it.startswith(role)] for role in ("witness", "ledger"))
    for witness in witnesses:
        site.stop(witness)
        site.program = NEW / "tally"
        site.start()
        site.program = OLD_TALLY
        site.insist("status")
    site.program = NEW / "tally"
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
    print("Every server refuses plain text.")


def upgrade_and_end_plain_text(site: LocalDeployment) -> None:
    upgrade(site)
    end_plain_text(site)


def leave_raft(site: LocalDeployment) -> None:
    """Does what `tally migrate` says is left, and then starts every machine from the finished files."""
    site.set_clock(site.now(), 0)
    if b"role-tokens add" in site.insist("migrate"):
        end_plain_text(site)
    site.set_clock(site.now(), WAITING_SPEED)
    for group in re.findall(r"`tally group remove (\d+)`", site.insist("migrate").decode()):
        site.insist(f"group drain {group} --wait")
        site.insist(f"group remove {group}")
    site.set_clock(site.now(), 0)
    site.stop(*(site.running.keys() - site.machines()))
    site.insist("migrate --finish")
    site.restart(*site.machines())
    demand('"raft"' not in (site.folder / "tally-local/admin/topology.toml").read_text(), "a Raft group is left")
    print("Only nodes are left, and the migration is finished.")


def under_load(site: LocalDeployment, options: str, player: Path, steps: Callable[[LocalDeployment], None]) -> None:
    start_s = int(time.time()) + SET_UP_S
    fleet = f"fleet --workload {WORKLOAD} --start-at {start_s}"
    site.tally(f"{fleet} --write-clock clock.json")
    address = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
    site.tally(f"init --address {address} --test-clock clock.json {options}")
    site.start()
    if player != site.program:
        # Or the fleet would log its own build, which no group runs.
        site.insist("build publish --commit old")
    command = [
        str(player),
        *f"{fleet} --deployment tally-local --report report.json --history history.jsonl".split(),
    ]
    with (site.folder / "fleet.log").open("wb") as log:
        load = subprocess.Popen(command, cwd=site.folder, stdout=log, stderr=log)
    try:
        # Until the old release has closed some slots and made a release.
        time.sleep(max(0, start_s + 20 - time.time()))
        demand(load.poll() is None, "the fleet has ended early; see fleet.log")
        steps(site)
        demand(load.poll() is None, "the load ended before the steps did")
        demand(load.wait() == 0, "the fleet's judge has found a broken promise; see fleet.log")
    finally:
        load.kill()


def check_the_run(folder: Path) -> None:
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
    demand(len(set(sealed_to.values())) == 2, "the new build took no uploads before the load ended")
    # So `closed` may hide a receipt, and never a loss.
    uncounted = sealed_to.keys() - counted_serials(events)
    demand(not uncounted, f"these uploads were never counted: {sorted(uncounted)}")
    attempts = (it["attempt"] for it in events if "attempt" in it)
    said_closed = {sealed_to[it["serial"]] for it in attempts if it["answer"] == "closed"}
    demand(said_closed <= {sealed_to[min(sealed_to)]}, "the new build said `closed`, where it owes a verdict")
    print(f"All {len(sealed_to)} uploads were counted once, by two builds, and all releases came out.")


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


def rehearse(start: str) -> None:
    program, sdk, options = STARTS[start.removesuffix("-tls")]
    folder = Path(tempfile.mkdtemp(prefix="tally-upgrade-"))
    print(f"Upgrading {start} in {folder}, which takes about ten minutes.")
    with LocalDeployment(folder, program, sdk) as site:
        if start.endswith("-tls"):
            under_load(site, options, NEW / "tally", upgrade_and_end_plain_text)
        else:
            under_load(site, options, program, upgrade)
        check_the_run(folder)
        leave_raft(site)
        check_in_with_the_old_sdk(site)
        site.insist("audit entries")
    set_aside = list(folder.rglob("*aside*"))
    demand(not set_aside, f"data was set aside: {set_aside}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    for name in sys.argv[1:] or [*STARTS, *(f"{start}-tls" for start in WITHOUT_TLS)]:
        rehearse(name)
