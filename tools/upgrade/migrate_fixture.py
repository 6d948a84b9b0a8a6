"""Usage: migrate_fixture.py [FOLDER]

Migrates fixtures/0.1.tar.xz with the code in target/debug, and packs the result in FOLDER. See fixtures/README.md.
"""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import migration
from local_deployment import NEW, REPOSITORY, LocalDeployment, demand
from make_fixture import CROWD, DAY, DAY_0, FOLDER, HOUR, MACHINES, SEEN, pack

LATER_CROWD = [f"later-{number}" for number in range(100)]


def read(site: LocalDeployment, line: str) -> bytes:
    """The reader's token in `admin/` is revoked."""
    return site.insist(f"{line} --token {(FOLDER / 'tokens/kept').read_text()}")


def begin_day(site: LocalDeployment, day: int) -> None:
    """Waits for the last one's release. Then the clock stands still."""
    site.set_clock(DAY_0 + day * DAY + 2 * HOUR, 600)
    read(site, f"release get daily {day - 1}")
    site.set_clock(site.now(), 0)
    site.insist("status")


def keep(site: LocalDeployment, archive: Path) -> None:
    for old in SEEN.glob("*.raw"):
        raw = read(site, f"release get {old.stem.replace('-', ' ')} --format raw")
        demand(raw == old.read_bytes(), f"{old.stem} has changed")
    (SEEN / "jobs.json").write_bytes(jobs := read(site, "job list --json"))
    for job in json.loads(jobs):
        for number in range(1, job["releases_charged"] + 1):
            get, name = f"release get {job['name']} {number}", f"{job['name']}-{number}"
            (SEEN / f"{name}.raw").write_bytes(read(site, f"{get} --format raw"))
            (SEEN / f"{name}.json").write_bytes(read(site, f"{get} --json"))
    (SEEN / "groups.json").write_bytes(site.insist("group list --json"))
    (SEEN / "entries.json").write_bytes(site.insist("audit entries --json"))
    site.stop(*site.running)
    pack(archive)


def check_the_week(site: LocalDeployment) -> None:
    week = json.loads(read(site, "release get weekly 1 --json"))
    # Four more phones on each of two days, and one on the third.
    uploads = 3 * len(CROWD) + 9 + len(LATER_CROWD)
    demand(week["coverage"]["check_ins"] == uploads, f"the week should have {uploads} uploads: {week['coverage']}")
    error = week["rows"][0]["estimates"][0]["value"] - uploads
    demand(abs(error) < 6 * week["columns"][0]["standard_deviation"], f"the week is off by {error}")


def main(output: Path) -> None:
    FOLDER.mkdir()
    subprocess.run(["tar", "--extract", "--file", REPOSITORY / "fixtures/0.1.tar.xz"], cwd=FOLDER, check=True)
    with LocalDeployment(FOLDER) as site:
        site.program = NEW / "tally"
        site.tally("migrate")
        site.start()
        site.insist("status")
        migration.make_nodes(site)
        for day in range(4, 9):
            begin_day(site, day)
            if day == 5:
                site.install_phones(LATER_CROWD)
                site.phones("warn", LATER_CROWD)
                site.phones("check-in", LATER_CROWD, expect="saved")
        check_the_week(site)
        migration.remove_old_groups(site)
        migration.rotate_role_tokens(site)
        migration.finish(site)
        for imported in MACHINES.glob("*/data/ledger/imported-from-0.1"):
            shutil.rmtree(imported)
        # These are left in an open slot, for the next release to count.
        site.phones("warn", LATER_CROWD)
        site.phones("check-in", LATER_CROWD, expect="saved")
        keep(site, output / "0.1-migrated.tar.xz")
    shutil.rmtree(FOLDER)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve() if sys.argv[1:] else REPOSITORY / "fixtures")
