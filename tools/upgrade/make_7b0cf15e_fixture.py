"""Has the programs of commit 7b0cf15e make a deployment and some phones. See fixtures/README.md."""

import shutil
import subprocess

from local_deployment import REPOSITORY, LocalDeployment, released
from make_259f7c71_fixture import fill, kept_files
from make_fixture import pack
from make_format_2_fixture import FOLDER

COMMIT = "7b0cf15e"
PART = "nodes"


def main() -> None:
    subprocess.run([REPOSITORY / "tools/upgrade/build-released", COMMIT], check=True)
    (FOLDER / PART / "seen").mkdir(parents=True)
    with LocalDeployment(FOLDER / PART, *released(COMMIT)) as site:
        fill(site, COMMIT, "")
    pack(FOLDER, kept_files(PART), f"{COMMIT}.tar.xz")
    shutil.rmtree(FOLDER)


if __name__ == "__main__":
    main()
