"""Usage: device.py PUBLIC FOLDER ORDERS

One launch of an app that has the SDK. ORDERS is JSON. It prints, as JSON, what it sent and the SDK's history.
"""

import hashlib
import json
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import tally_sdk as sdk

PATIENCE_S = 60
PHONE = {"model_version": 1, "app_version": 6, "platform": "ios", "language": "pt"}
WARNING = {"link_category": "shortener", "sender": "stranger", "score": 7}


class Network(sdk.Https):
    """It can lose a new upload or its receipt, or fail to connect for it. Earlier days' uploads pass."""

    def __init__(self, deployment: sdk.Deployment, mishap: str, earlier: list[str]) -> None:
        self.servers, self.mishap, self.earlier = sdk.https(deployment), mishap, earlier
        self.new: set[str] = set()
        self.has_struck, self.requests = False, 0
        self.blobs: set[str] = set()

    def send(self, request: sdk.Request) -> sdk.Response:
        self.requests += 1
        self.blobs.update(request.path.split("/v1/blobs/")[1:])
        if request.body is not None and (name := hashlib.sha256(request.body).hexdigest()) not in self.earlier:
            self.new.add(name)
            if self.mishap in ("lost upload", "lost receipt", "offline"):
                self.has_struck |= self.mishap != "lost receipt" or self.servers.send(request).status == 200
                raise (sdk.HttpsError.NotSent if self.mishap == "offline" else sdk.HttpsError.NoResponse)("on purpose")
        return self.servers.send(request)


def columns(values: dict[str, object]) -> dict[str, sdk.Value]:
    return {name: sdk.Value.INTEGER(it) if isinstance(it, int) else sdk.Value.NAME(it) for name, it in values.items()}


def model(load: Callable[[], sdk.Model], deadline: float = 0) -> dict[str, object] | None:
    while True:
        try:
            it = load()
        except sdk.TallyError:
            if time.monotonic() > deadline:
                return None
            time.sleep(0.5)
        else:
            return {"version": it.version, "files": sorted(hashlib.sha256(f).hexdigest() for f in it.files.values())}


def launch(public: Path, folder: Path, orders: dict[str, Any]) -> dict[str, object]:
    deployment = sdk.read_deployment(public)
    network, vault = (
        Network(deployment, orders["mishap"], orders["earlier"]),
        sdk.vault_in_folder(str(folder / "vault")),
    )
    tally = sdk.Tally(str(folder / "app"), deployment, (public / "schema.toml").read_text(), network, vault=vault)
    if orders["mishap"] == "opt-out":
        tally.opt_out()
    is_new, unasked = not orders["has_consented"], 0
    if is_new or orders["mishap"] == "opt-out":
        tally.record_warning(columns(WARNING))
        tally.do_daily_work(network)
        tally.check_in()
        unasked = network.requests
        tally.opt_in()
    tally.describe(columns(PHONE | {"region": "PT"}))
    for _ in range(orders["warnings"]):
        tally.record_warning(columns(WARNING))
    issuer, deadline = sdk.issuer(deployment, lambda: f"{orders['account']}/phone"), time.monotonic() + PATIENCE_S
    while (tokens := tally.fetch_tokens(issuer).code) != "stocked" and time.monotonic() < deadline:
        time.sleep(0.5)
    while (result := tally.check_in()).outcome == sdk.Outcome.RETRY and time.monotonic() < deadline:
        if network.has_struck:
            break
        time.sleep(0.5)
    tally.flush()
    history = [
        {"slot": it.time // 3600, "delivery": it.delivery.name.lower(), "told": {job.id: job.counts for job in it.jobs}}
        for it in tally.history()
    ]
    said = {"unasked": unasked, "tokens": tokens, "code": result.code, "new": sorted(network.new), "history": history}
    if orders["runs_models"]:
        said |= {"checked_in": model(tally.load_model), "updated": model(tally.update_model, deadline)}
    return said | {"blobs": sorted(network.blobs)}


if __name__ == "__main__":
    print(json.dumps(launch(Path(sys.argv[1]), Path(sys.argv[2]), json.loads(sys.argv[3]))))
