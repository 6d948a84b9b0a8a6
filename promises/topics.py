"""Plays the scenarios of the files that are imported below. They extend changes.py.

target/outside-venv/bin/python promises/topics.py SCENARIO      from the repository's root; with none, it lists them
"""

import os
import shutil
import signal
import sys
from pathlib import Path
from typing import Any

import amendments
import answers
import apps
import changes
import check
import late_verdicts
import nodes
import placements
import play
import regions
import restores
import retries
import settings
import standby

SCENARIOS: dict[str, Any] = apps.SCENARIOS | placements.SCENARIOS | retries.SCENARIOS | settings.SCENARIOS
SCENARIOS |= nodes.SCENARIOS | restores.SCENARIOS | late_verdicts.SCENARIOS | standby.SCENARIOS | regions.SCENARIOS
SCENARIOS |= answers.SCENARIOS | amendments.SCENARIOS


def main(name: str) -> bool:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(os.environ.get("TALLY_RUNS", "target/promises")).absolute() / name
    shutil.rmtree(folder, ignore_errors=True)
    play.SCENARIOS[name] = SCENARIOS[name]
    kind = next((it.Play for it in (amendments, placements, regions) if name in it.SCENARIOS), changes.Play)
    kind(name, folder, Path(os.environ.get("TALLY_BIN", "target/release")).absolute() / "tally").play()
    return bool(check.check(folder))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]) if len(sys.argv) == 2 else f"{__doc__}\nScenarios: {' '.join(SCENARIOS)}")
