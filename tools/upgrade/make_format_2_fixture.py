"""Has the programs of commit 0a02a54c make a deployment on each core, and packs them. See fixtures/README.md."""

import shutil
import subprocess
from pathlib import Path

from local_deployment import REPOSITORY, LocalDeployment, released
from make_fixture import ADDRESS, CROWD, DAY_0, HOUR, JOBS, pack, pass_time, play_day

# The configurations name each clock plan by its path below this, which the tests replace.
FOLDER = Path("/tmp/tally-fixture")
CORES = ["raft", "segments"]
COLUMN = '[[column]]\nname = "added"\nabout = "Added later"\nof = "phone"\nvalues = ["yes", "no"]\noptional = true\n'


def publish(site: LocalDeployment) -> None:
    site.insist("build publish --commit 0a02a54c")
    (site.folder / "weights").write_text("the weights of model 2")
    site.insist("model publish --version 2 weights")
    for name in ("weekly", "daily"):
        (site.folder / f"{name}.sql").write_text(
            f"SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({JOBS[name]}, threshold = 50, max_groups_contributed = 1,"
            " start = '2026-01-05') region FROM warnings GROUP BY region"
        )
        site.insist(f"job create {name}.sql")
    site.insist("status")


def change_settings(site: LocalDeployment) -> None:
    site.insist("group add --weight 7")
    (site.folder / "schema.toml").write_text(site.tally("schema show").decode() + "\n" + COLUMN)
    site.insist("schema apply schema.toml")
    (site.folder / "tokens").mkdir()
    for name in ("kept", "gone"):
        (site.folder / "tokens" / name).write_bytes(site.tally(f"token create {name} --role engineer"))
    site.insist("token revoke gone")
    for step in ("add", "switch", "retire"):
        site.insist(f"role-tokens {step}")
        site.stop(*(name for name in site.machines() if not name.startswith(("witness", "relay"))))
        site.start()
        site.insist("status")


def keep_what_it_says(site: LocalDeployment) -> None:
    seen = site.folder / "seen"
    seen.mkdir()
    for number in (1, 2):
        (seen / f"daily-{number}.raw").write_bytes(site.insist(f"release get daily {number} --format raw"))
    (seen / "config.json").write_bytes(site.insist("config show --json"))
    (seen / "entries.json").write_bytes(site.insist("audit entries --json"))


def make(core: str) -> None:
    (FOLDER / core).mkdir()
    with LocalDeployment(FOLDER / core, *released("0a02a54c")) as site:
        site.set_clock(DAY_0 + 20 * HOUR, 0)
        site.tally(f"init --address {ADDRESS} --test-clock clock.json --core {core}")
        site.start()
        publish(site)
        site.install_phones(CROWD)
        change_settings(site)
        for day in (1, 2, 3):
            play_day(site, day, CROWD)
        # The last uploads' slot has ended, and is still open.
        pass_time(site, 3, 11)
        keep_what_it_says(site)


def main() -> None:
    subprocess.run([REPOSITORY / "tools/upgrade/build-released", "0a02a54c"], check=True)
    FOLDER.mkdir()
    for core in CORES:
        make(core)
    kept = ["clock.json", "seen", "tokens", "tally-local", f"phones/{CROWD[0]}.credential"]
    pack(FOLDER, [f"{core}/{name}" for core in CORES for name in kept], "deployments-format-2.tar.xz")
    shutil.rmtree(FOLDER)


if __name__ == "__main__":
    main()
