import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.run import REPOSITORY
from judge.record import read_events


@pytest.fixture(scope="session")
def tour():
    """The events of the fixed tour, played once against the binaries in target/debug. RECORD names an earlier run."""
    if "RECORD" in os.environ:
        return read_events(Path(os.environ["RECORD"]))
    subprocess.run([sys.executable, REPOSITORY / "outside/campaign.py", "0", "--rate=200", "--play-only"], check=True)
    return read_events(REPOSITORY / "target/outside-runs/0")
