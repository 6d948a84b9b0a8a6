"""Usage: app.py FOLDER < PLANS. One launch of the app on each of some phones, with the SDK as it ships.

PLANS is JSON: for each phone's name a list of steps. It prints what the last check-in of each phone told each job.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tally_sdk as sdk

folder = Path(sys.argv[1])
deployment, schema = sdk.read_deployment(folder / "deployment/public"), (folder / "schema.toml").read_text()


def columns(values):
    return {name: sdk.Value.NAME(it) if isinstance(it, str) else sdk.Value.INTEGER(it) for name, it in values.items()}


def launch(item):
    name, steps = item
    home = folder / "phones" / name
    home.mkdir(parents=True, exist_ok=True)
    tally = sdk.Tally(
        str(home / "app"), deployment, schema, sdk.https(deployment), False, sdk.vault_in_folder(str(home / "vault"))
    )
    told = None
    for step, *arguments in steps:
        if step == "install":
            tally.opt_in()
            tally.test_backdate_installation()
        elif step == "describe":
            tally.describe(columns(arguments[0]))
        elif step == "warnings":
            (home / "warning").write_text(str(tally.record_warning(columns(arguments[0]))))
        elif step == "report":
            tally.record_action(int((home / "warning").read_text()), sdk.Action.REPORTED)
        elif step == "check_in":
            for _ in range(5):
                if (result := tally.check_in()).code == "saved":
                    break
                time.sleep(1)
            assert result.code == "saved", (result.code, result.detail)
            told = {job.name: job.counts for job in tally.history()[0].jobs}
        else:
            tally.record_event(step, columns(arguments[0]))
    tally.flush()
    assert not tally.recording_errors(), tally.recording_errors()
    return name, told


with ThreadPoolExecutor(40) as pool:
    print(json.dumps(dict(pool.map(launch, json.load(sys.stdin).items()))))
