"""Takes each Raft fixture through the bridge's four steps, and packs the results. See fixtures/README.md."""

import os
import shutil
import subprocess

from local_deployment import REPOSITORY
from make_fixture import FOLDER, pack


def main() -> None:
    # The ledger and each node keep the build, and this one is the smaller.
    subprocess.run([REPOSITORY / "tools/build-release"], check=True)
    FOLDER.mkdir()
    environment = os.environ | {"TALLY_FREEZE_WITH": str(REPOSITORY / "target/release/tally-aggregator")}
    tests = ["make", "one", "IN=commands", "NAME=released::bridge::"]
    subprocess.run(tests, cwd=REPOSITORY, env=environment, check=True)
    pack(FOLDER, sorted(part.name for part in FOLDER.iterdir()), "bridged.tar.xz")
    shutil.rmtree(FOLDER)


if __name__ == "__main__":
    main()
