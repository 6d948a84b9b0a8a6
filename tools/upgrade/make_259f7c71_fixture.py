"""Has the programs of commit 259f7c71 make a deployment and some phones on each core. See fixtures/README.md."""

import shutil
import subprocess

from local_deployment import REPOSITORY, LocalDeployment, released
from make_fixture import (
    ADDRESS,
    CROWD,
    DAY_0,
    HOUR,
    KEPT_FILES,
    KEPT_PHONES,
    keep_releases,
    leave_phones,
    pack,
    play_day,
    publish,
)
from make_format_2_fixture import CORES, FOLDER, change_settings

COMMIT = "259f7c71"


def fill(site: LocalDeployment, commit: str, options: str) -> None:
    seen = site.folder / "seen"
    site.set_clock(DAY_0 + 20 * HOUR, 0)
    site.tally(f"init --address {ADDRESS} --test-clock clock.json {options}")
    site.start()
    site.insist(f"build publish --commit {commit}")
    publish(site)
    site.install_phones(CROWD + KEPT_PHONES)
    change_settings(site)
    play_day(site, 1, CROWD + KEPT_PHONES)
    site.insist("job retire retired")
    site.insist("model retire 1")
    play_day(site, 2, CROWD + KEPT_PHONES)
    play_day(site, 3, CROWD)
    leave_phones(site)
    keep_releases(site)
    (seen / "config.json").write_bytes(site.insist("config show --json"))
    (seen / "entries.json").write_bytes(site.insist("audit entries --json"))


def make(core: str) -> None:
    (FOLDER / core / "seen").mkdir(parents=True)
    with LocalDeployment(FOLDER / core, *released(COMMIT)) as site:
        fill(site, COMMIT, f"--core {core}")


def kept_files(core: str) -> list[str]:
    notes = (FOLDER / core / "phones" / name / "vault-path" for name in KEPT_PHONES)
    vaults = [note.read_text().removeprefix(f"{FOLDER}/") for note in notes]
    return [f"{core}/{name}" for name in KEPT_FILES] + vaults


def main() -> None:
    subprocess.run([REPOSITORY / "tools/upgrade/build-released", COMMIT], check=True)
    FOLDER.mkdir()
    for core in CORES:
        make(core)
    pack(FOLDER, [name for core in CORES for name in kept_files(core)], f"{COMMIT}.tar.xz")
    shutil.rmtree(FOLDER)


if __name__ == "__main__":
    main()
