import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.run import REPOSITORY
from judge.record import read_events


def played(seed):
    """The events of a seed, played against the binaries in target/debug. RECORDS names a folder of earlier runs."""
    if "RECORDS" in os.environ:
        return read_events(Path(os.environ["RECORDS"]) / seed)
    subprocess.run([sys.executable, REPOSITORY / "outside/campaign.py", seed, "--rate=200", "--play-only"], check=True)
    return read_events(REPOSITORY / "target/outside-runs" / seed)


@pytest.fixture(scope="session")
def tour():
    return played("0")


@pytest.fixture(scope="session")
def strained_tour():
    return played("1000")
