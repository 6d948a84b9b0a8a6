"""A second account that has had its token on another device sends the first account's very request. With `control`,
it has had none.
"""

import sys

sys.dont_write_bytecode = True
import shutil
from rig import CONTROL, main


def play(r):
    def fetch(device, *steps):
        *_, said, requests = r.phone(device, *steps, "opt_in", "describe", "fetch", "requests", cpu=8)
        sent = [(it["path"], it["sha256"][:16], it["status"]) for it in requests if it["path"].startswith("/v1/tokens")]
        print(" ", device, said["code"], sent)
        return {it[:2] for it in sent}

    linked = 0
    for device in ("opt-out", "reinstall"):
        bob = f"bob-{device}"
        print("Alice:")
        first = fetch(device)
        r.phone(device, "opt_out", cpu=8)
        print("Bob, on his own phone and then on hers:")
        if not CONTROL:
            fetch(bob)
        if device == "reinstall":
            shutil.rmtree(r.folder / "phones" / device / "app")
        (r.folder / "phones" / device / "credential").write_text(r.tally("credential", bob))
        linked += bool(first & fetch(device))
    return linked


main(play)
