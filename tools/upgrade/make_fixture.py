"""Has release 0.1's own programs make a deployment and some phones, and packs them. See fixtures/README.md."""

import hashlib
import json
import secrets
import shutil
import subprocess
import time
from pathlib import Path

from local_deployment import OLD, REPOSITORY, Failed, LocalDeployment, demand, eventually

# The configurations name the clock plan by this path, which the tests replace.
FOLDER = Path("/tmp/tally-fixture")
MACHINES, SEEN = FOLDER / "tally-local/machines", FOLDER / "seen"
AGGREGATOR = OLD / "target/phone/tally-aggregator"
WITHOUT_ASSEMBLY = "AWS_LC_SYS_NO_ASM=1 AWS_LC_SYS_CMAKE_BUILDER=0"
ADDRESS = "127.0.10.1"
HOUR, DAY = 3600, 86_400
# Day 0 is Sunday, 4 January 2026.
DAY_0 = 20_457 * DAY
CROWD = [f"crowd-{number}" for number in range(200)]
KEPT_PHONES = ["waiting", "pending", "unconfirmed", "opted-out"]
KEPT_FILES = ["clock.json", "seen", "tokens", "tally-local"]
KEPT_FILES += [f"phones/{name}{suffix}" for name in KEPT_PHONES for suffix in ("", ".credential")]
JOBS = {
    "weekly": "epsilon = 2.2, noise = 12, releases = '1w'",
    "daily": "epsilon = 1.5, noise = 15, releases = '1d'",
    "ended": "epsilon = 0.1, days = 1, releases = '1d'",
    "retired": "epsilon = 0.2, releases = '1d'",
}


def build_small_aggregator() -> None:
    """Each ledger replica keeps the build encrypted, where it cannot be compressed. So it is built as the SDK is."""
    script = (OLD / "tools/build-release").read_text()
    script = script.replace(
        "cargo rustc --locked --release", f"{WITHOUT_ASSEMBLY} cargo rustc --locked --profile phone"
    )
    # 0.1's own script keeps this machine's paths out of it.
    subprocess.run(["sh", "-c", script, OLD / "tools/build-release"], check=True)


def edit(path: Path, old: str, new: str) -> None:
    text = path.read_text()
    demand(old in text, f"{path} lacks {old}")
    path.write_text(text.replace(old, new, 1))


def pass_time(site: LocalDeployment, day: int, hour: int) -> None:
    """At four hours a second. Then the clock stands still."""
    until = DAY_0 + day * DAY + hour * HOUR
    site.set_clock(site.now(), 4 * HOUR)
    while site.now() < until - 2 * HOUR:
        time.sleep(0.02)
    site.set_clock(until + HOUR // 2, 0)
    site.insist("status")


def publish(site: LocalDeployment) -> None:
    """Two models, and all the jobs."""
    for version in (1, 2):
        (site.folder / "model").mkdir(exist_ok=True)
        (site.folder / "model/weights").write_text(f"the weights of model {version}")
        site.insist(f"model publish --version {version} model")
    for name, options in JOBS.items():
        (site.folder / f"{name}.sql").write_text(
            f"SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS ({options}, threshold = 50, max_groups_contributed = 1,"
            " start = '2026-01-05') region FROM warnings GROUP BY region"
        )
        site.insist(f"job create {name}.sql")
    site.insist("status")


def change_groups_and_keys(site: LocalDeployment) -> None:
    site.insist("group add --weight 7")
    site.insist("group add")
    site.insist("group weigh 0=20")

    site.insist("gateway add")
    site.restart("front-1")
    site.insist("gateway offer")
    site.restart("ledger-1", "ledger-2", "ledger-3")

    edit(MACHINES / "issuer-1/issuer.toml", "seeds = [", f'seeds = ["{secrets.token_hex(32)}", ')
    site.restart("issuer-1")

    column = (
        '[[column]]\nname = "added"\nabout = "Added later"\nof = "phone"\nvalues = ["yes", "no"]\noptional = true\n'
    )
    (FOLDER / "schema.toml").write_text(site.tally("schema show").decode() + "\n" + column)
    site.insist("schema apply schema.toml")


def play_day(site: LocalDeployment, day: int, names: list[str]) -> None:
    pass_time(site, day, 10)
    site.phones("warn", names)
    for state in site.phones("check-in", names, expect="saved"):
        demand(state["history"][0]["counts"]["weekly"], f"a phone held its answer back: {state}")


def leave_phones(site: LocalDeployment) -> None:
    site.phones("warn", KEPT_PHONES)
    site.phones("lose-upload", ["pending"], expect="unanswered")
    site.phones("lose-receipt", ["unconfirmed"], expect="unanswered")
    site.phones("opt-out", ["opted-out"])
    for name, state in zip(KEPT_PHONES, site.phones("look", KEPT_PHONES), strict=True):
        (site.folder / f"seen/phone-{name}.json").write_text(json.dumps(state))


def keep_releases(site: LocalDeployment) -> None:
    seen = site.folder / "seen"
    for name, numbers in {"daily": [1, 2], "ended": [1], "retired": [1]}.items():
        for number in numbers:
            (seen / f"{name}-{number}.raw").write_bytes(site.insist(f"release get {name} {number} --format raw"))
            (seen / f"{name}-{number}.json").write_bytes(site.insist(f"release get {name} {number} --json"))
    for listing in ("job", "group"):
        (seen / f"{listing}s.json").write_bytes(site.insist(f"{listing} list --json"))


def change_access(site: LocalDeployment) -> None:
    tokens = FOLDER / "tokens"
    tokens.mkdir()
    shutil.copy(FOLDER / "tally-local/admin/reader.token", tokens / "first-reader")
    shutil.copy(FOLDER / "tally-local/admin/engineer.token", tokens / "first-engineer")
    (tokens / "kept").write_bytes(site.tally("token create kept --role engineer"))
    (tokens / "gone").write_bytes(site.tally("token create gone --role reader"))
    (tokens / "granted").write_text(secrets.token_hex(32))
    site.insist("token revoke gone")
    site.insist("token revoke reader")

    # The engineer's grant is taken out, and then an old file brings it back, with a new grant beside it.
    config = MACHINES / "front-1/front.toml"
    first = config.read_text()
    edit(config, grant("engineer", tokens / "first-engineer"), "")
    restart_until_logged(site, "front-1")
    config.write_text(first + "\n" + grant("reader", tokens / "granted"))
    restart_until_logged(site, "front-1")
    try:
        site.tally("status")
    except Failed as complaint:
        demand("ignores the engineer's grant" in str(complaint), str(complaint))
    else:
        raise Failed("`tally status` does not name the grant that came back")


def grant(role: str, token: Path) -> str:
    return f'[[grants]]\nrole = "{role}"\nsha256 = "{hashlib.sha256(token.read_bytes().strip()).hexdigest()}"\n'


def restart_until_logged(site: LocalDeployment, machine: str) -> None:
    """Waits until the change of its powers is witnessed."""

    def withdrawals() -> int:
        return site.insist("audit entries").count(b"withdrawal")

    # Fronts show what was witnessed a moment ago.
    time.sleep(5)
    before = withdrawals()
    site.stop(machine)
    site.start()
    eventually(lambda: demand(withdrawals() > before, f"the change on {machine} is not logged"))


def pack(folder: Path, contents: list[str], name: str) -> None:
    """Each aggregator's folder has the same build, and each phone's files are padded, so the window must be long."""
    tar = ["tar", "--create", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--sparse"]
    archive = REPOSITORY / "fixtures" / name
    subprocess.run([*tar, "-I", "xz -9", "--file", archive, *contents], cwd=folder, check=True)
    print(f"{archive} has {archive.stat().st_size:,} bytes")


def main() -> None:
    subprocess.run([REPOSITORY / "tools/upgrade/build-old"], check=True)
    build_small_aggregator()
    FOLDER.mkdir()
    SEEN.mkdir()
    with LocalDeployment(FOLDER) as site:
        site.set_clock(DAY_0 + 20 * HOUR, 0)
        site.tally(f"init --address {ADDRESS} --test-clock clock.json --aggregator {AGGREGATOR}")
        # So that one replica has a checkpoint, and the others only their logs.
        edit(MACHINES / "ledger-3/ledger.toml", "every_bytes = 8388608", "every_bytes = 1048576")
        site.start()
        site.insist(f"build publish {AGGREGATOR} --commit a628eab1")
        publish(site)
        site.install_phones(CROWD + KEPT_PHONES)
        change_groups_and_keys(site)
        play_day(site, 1, CROWD + KEPT_PHONES)
        # It serves on day 2 alone.
        site.insist("group drain 2")
        site.insist("job retire retired")
        site.insist("model retire 1")
        play_day(site, 2, CROWD + KEPT_PHONES)
        play_day(site, 3, CROWD)
        leave_phones(site)
        keep_releases(site)
        change_access(site)
        (SEEN / "entries.json").write_bytes(site.insist("audit entries --json"))
    pack(FOLDER, KEPT_FILES, "0.1.tar.xz")
    shutil.rmtree(FOLDER)


if __name__ == "__main__":
    main()
