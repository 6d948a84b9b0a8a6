"""Takes release 0.1 to the nodes in target/debug, under load, and removes its group. This is `make upgrade-test`.

The phones, the analysts and the judge of the run are 0.1's own. The folder stays if a check fails.
"""

import json
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import migration
from accounts import Accounts
from local_deployment import OLD_TALLY, Failed, LocalDeployment, demand, eventually

WORKLOAD = Path(__file__).with_name("workload.toml")
# For the fleet to log its jobs and sign its phones' tokens.
SET_UP_S = 45


class Memory:
    """What release 0.1 had logged, released, charged and revoked before the upgrade."""

    def __init__(self, site: LocalDeployment) -> None:
        self.tokens = {name: site.insist(f"token create {name} --role reader").decode() for name in ("kept", "gone")}
        site.insist("token revoke gone")
        self.jobs = eventually(lambda: self.charged_jobs(site))
        self.releases = {
            line: site.insist(line)
            for job in self.jobs
            for line in (f"release get {job['id']} {it + 1} --format raw" for it in range(job["releases_charged"]))
        }
        self.entries = self.log(site)

    @staticmethod
    def charged_jobs(site: LocalDeployment) -> list[dict[str, Any]]:
        jobs: list[dict[str, Any]] = json.loads(site.tally("job list --json"))
        demand(any(job["spending"] and job["spending"]["epsilon_spent"] for job in jobs), "no budget is spent yet")
        return jobs

    @staticmethod
    def log(site: LocalDeployment) -> list[str]:
        return [entry["id"] for entry in json.loads(site.insist("audit entries --json"))["entries"]]

    def check(self, site: LocalDeployment) -> None:
        demand(self.log(site)[: len(self.entries)] == self.entries, "the log has changed")
        for line, raw in self.releases.items():
            demand(site.insist(line) == raw, f"`tally {line}` gives other bytes")
        jobs = {job["id"]: job for job in json.loads(site.insist(f"job list --json --token {self.tokens['kept']}"))}
        for before in self.jobs:
            now = jobs[before["id"]]
            if before["state"] == "ended":
                terms = ("state", "releases_charged", "spending")
                demand(all(now[it] == before[it] for it in terms), f"a job has changed from {before} to {now}")
                continue
            demand(now["releases_charged"] == before["releases_scheduled"], f"a release is not charged once: {now}")
            if was := before["spending"]:
                spent, budget = now["spending"]["epsilon_spent"], now["spending"]["budget"]
                is_intact = budget == was["budget"] and was["epsilon_spent"] < spent <= budget["epsilon"] + 1e-9
                demand(is_intact, f"a budget has changed from {before} to {now}")
        try:
            site.tally(f"job list --token {self.tokens['gone']}")
        except Failed as refusal:
            demand("token" in str(refusal).partition(": ")[2], str(refusal))
        else:
            raise Failed("a revoked token works again")
        print(f"0.1's {len(self.releases)} releases are identical, and its log, budgets and revocation are intact.")


def upgrade_under_load(site: LocalDeployment) -> Memory:
    start_s = int(time.time()) + SET_UP_S
    fleet = f"fleet --workload {WORKLOAD} --start-at {start_s}"
    site.tally(f"{fleet} --write-clock clock.json")
    site.tally(f"init --address 127.{random.randrange(1, 255)}.{random.randrange(256)}.1 --test-clock clock.json")
    site.start()
    command = [
        str(OLD_TALLY),
        *f"{fleet} --deployment tally-local --report report.json --history history.jsonl".split(),
    ]
    with (site.folder / "fleet.log").open("wb") as log:
        load = subprocess.Popen(command, cwd=site.folder, stdout=log, stderr=log)
    try:
        time.sleep(max(0, start_s - time.time()))
        demand(load.poll() is None, "the fleet has ended early; see fleet.log")
        with Accounts(site) as accounts:
            memory = Memory(site)
            migration.restart_everything(site, before_the_issuer=accounts.lose_the_issuers_disk)
            accounts.start_a_copy_of_the_old_issuer()
            accounts.ask_all_again()
            migration.make_nodes(site)
        demand(load.wait() == 0, "the fleet's judge has found a broken promise; see fleet.log")
    finally:
        load.kill()
    return memory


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
    site.set_clock(site.now(), 0)
    site.insist("status")
    site.install_phones(["old"])
    site.phones("warn", ["old"])
    site.phones("check-in", ["old"], expect="saved")
    print("0.1's SDK gets `saved` from nodes.")


def main() -> None:
    folder = Path(tempfile.mkdtemp(prefix="tally-upgrade-"))
    print(f"Upgrading a deployment in {folder}, which takes about ten minutes.")
    with LocalDeployment(folder, installed="installed") as site:
        memory = upgrade_under_load(site)
        check_the_run(folder)
        # After the load, since 0.1's judge reads the ledger with the operator's first token.
        migration.rotate_role_tokens(site)
        migration.remove_old_groups(site)
        migration.finish(site)
        site.restart(*site.machines())
        memory.check(site)
        check_in_with_the_old_sdk(site)
        site.insist("audit entries")
    set_aside = list(folder.rglob("*aside*"))
    demand(not set_aside, f"data was set aside: {set_aside}")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
