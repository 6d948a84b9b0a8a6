"""Phones in a rollout to 99% of them. `ops/cli/tests/commands/rollouts.rs` runs it, and then again after a rollback.

Arguments: the deployment's public folder, and the newest version that some phone must run.
"""

import sys
from pathlib import Path

from tally_sdk import Deployment, Tally, deployment_files, https

PUBLIC, VERSION = Path(sys.argv[1]), int(sys.argv[2])
DEPLOYMENT = Deployment({name: (PUBLIC / name).read_text() for name in deployment_files()})

versions = []
# All four are in the control once in a hundred million runs.
for number in range(4):
    folder = Path(f"phone-{number}")
    folder.mkdir(exist_ok=True)
    tally = Tally(str(folder), DEPLOYMENT, (PUBLIC / "schema.toml").read_text(), https(DEPLOYMENT))
    tally.opt_in()
    model = tally.update_model()
    assert model.files == {"weights": bytes([model.version])}
    assert tally.load_model().version == model.version
    versions.append(model.version)
assert max(versions) == VERSION, versions
