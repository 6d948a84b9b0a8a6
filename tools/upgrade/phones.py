"""Usage: phones.py PUBLIC TASK FOLDER...

Has the phone in each folder do a task, with whichever SDK is in PYTHONPATH, and prints a line of JSON for each.
It uses only documented calls, so it runs with every release's SDK. FOLDER.credential holds the account's credential.
"""

import json
import select
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tally_sdk import (
    CheckIn,
    Deployment,
    Https,
    HttpsError,
    Outcome,
    Request,
    Response,
    Tally,
    Value,
    https,
    issuer,
    read_deployment,
)

PATIENCE_S = 120
# A check-in spends most of its time waiting.
AT_ONCE = 24
PHONE = {"model_version": 2, "app_version": 6, "platform": "ios", "language": "pt", "region": "PT"}
WARNING = {"link_category": "shortener", "sender": "stranger", "score": 7, "link_domain": "https://parcel-fee.example/"}


class Network(Https):
    """It can lose each upload, or each receipt."""

    def __init__(self, deployment: Deployment, task: str) -> None:
        self.servers, self.task = https(deployment), task
        self.has_lost = False

    def send(self, request: Request) -> Response:
        if request.body is None or self.task not in ("lose-upload", "lose-receipt"):
            return self.servers.send(request)
        self.has_lost = self.task == "lose-upload" or self.servers.send(request).status == 200
        raise HttpsError.NoResponse("lost on purpose")


def columns(values: dict[str, object]) -> dict[str, Value]:
    return {name: Value.INTEGER(it) if isinstance(it, int) else Value.NAME(it) for name, it in values.items()}


def persist(attempt: Callable[[], CheckIn], is_done: Callable[[CheckIn], bool]) -> str:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done(result := attempt()) and time.monotonic() < deadline:
        # Under faketime, `time.sleep` fails.
        select.select([], [], [], 1)
    return str(result.code)


def play(public: Path, task: str, folder: str) -> dict[str, object]:
    deployment = read_deployment(public)
    network = Network(deployment, task)
    tally = Tally(folder, deployment, (public / "schema.toml").read_text(), network)
    account, code = issuer(deployment, Path(f"{folder}.credential").read_text), None
    match task:
        case "install":
            tally.opt_in()
            tally.describe(columns(PHONE))
            tally.name_domains(True)
            tally.test_backdate_installation()
            code = persist(lambda: tally.fetch_tokens(account), lambda result: result.code == "stocked")
            tally.update_model()
        case "warn-and-check-in":
            tally.opt_in()
            tally.describe(columns(PHONE))
            tally.record_warning(columns(WARNING))
            code = persist(tally.check_in, lambda result: result.outcome != Outcome.RETRY)
        case "opt-in":
            tally.opt_in()
        case "fetch-tokens":
            code = persist(lambda: tally.fetch_tokens(account), lambda result: result.code in ("stocked", "unissued"))
        case "warn":
            tally.record_warning(columns(WARNING))
        case "check-in":
            code = persist(tally.check_in, lambda result: result.outcome != Outcome.RETRY)
        case "lose-upload" | "lose-receipt":
            code = persist(tally.check_in, lambda _: network.has_lost)
        case "opt-out":
            tally.opt_out()
        case "look":
            pass
        case _:
            sys.exit(f"there is no task called {task}")
    tally.flush()
    return {
        "code": code,
        "is_opted_out": tally.is_opted_out(),
        "names_domains": tally.names_domains(),
        "described_columns": sorted(tally.test_description()),
        "warnings": len(tally.test_rows("warnings")),
        "history": [
            {"time": it.time, "delivery": it.delivery.name, "counts": {job.name: job.counts for job in it.jobs}}
            for it in tally.history()
        ],
    }


if __name__ == "__main__":
    with ThreadPoolExecutor(AT_ONCE) as pool:
        for state in pool.map(lambda folder: play(Path(sys.argv[1]), sys.argv[2], folder), sys.argv[3:]):
            print(json.dumps(state))
