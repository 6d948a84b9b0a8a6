"""Packs each release's SDK for Python, as that release's own script builds it. See fixtures/README.md."""

import shutil
import subprocess
import tempfile
from pathlib import Path

from local_deployment import OLD, REPOSITORY, released
from make_fixture import pack


def main() -> None:
    subprocess.run([REPOSITORY / "tools/upgrade/build-old"], check=True)
    subprocess.run([OLD / "tools/build-sdk"], check=True)
    sdks = {"a628eab1": OLD / "target/sdk/python"}
    for commit in ("0a02a54c", "259f7c71"):
        subprocess.run([REPOSITORY / "tools/upgrade/build-released", commit], check=True)
        _, sdks[commit] = released(commit)
    with tempfile.TemporaryDirectory() as folder:
        for commit, sdk in sdks.items():
            shutil.copytree(sdk, Path(folder, commit), ignore=shutil.ignore_patterns("__pycache__"))
        pack(Path(folder), list(sdks), "sdks.tar.xz")


if __name__ == "__main__":
    main()
