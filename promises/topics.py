"""Plays the scenarios of these files: retries, settings, placements, nodes, apps, standbys, teams, rollouts.

target/outside-venv/bin/python promises/topics.py SCENARIO      from the repository's root; with none, it lists them
"""

import os
import shutil
import signal
import sys
from pathlib import Path
from typing import Any

import apps
import changes
import check
import nodes
import placements
import play
import retries
import rollouts
import settings
import standbys
import teams

SCENARIOS: dict[str, Any] = apps.SCENARIOS | placements.SCENARIOS | retries.SCENARIOS | settings.SCENARIOS
SCENARIOS |= nodes.SCENARIOS | standbys.SCENARIOS | teams.SCENARIOS | rollouts.SCENARIOS


def main(name: str) -> bool:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(os.environ.get("TALLY_RUNS", "target/promises")).absolute() / name
    shutil.rmtree(folder, ignore_errors=True)
    play.SCENARIOS[name] = SCENARIOS[name]
    kind = next((it.Play for it in (placements, rollouts, standbys, teams) if name in it.SCENARIOS), changes.Play)
    kind(name, folder, Path(os.environ.get("TALLY_BIN", "target/release")).absolute() / "tally").play()
    return bool(check.check(folder))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]) if len(sys.argv) == 2 else f"{__doc__}\nScenarios: {' '.join(SCENARIOS)}")
