"""An old model that is still offered keeps the room that the newest needs. With `control`, the operator retires the
old one.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, code, main

MIB = 1 << 20
DUE = code("tally.test_make_check_in_due()")
# Room for the state and one model, with 6 MiB to spare.
DISK = 18 * MIB


def play(r):
    r.model(1, 10 * MIB)
    assert r.phone("a", "opt_in", "describe", "fetch", "update_model", cpu=8, disk=DISK)[-1] == 1
    r.model(2, 10 * MIB)
    if CONTROL:
        r.tally("model", "retire", 1)
        r.await_model(1, is_offered=False)
    for day in 1, 2, 3:
        r.go(day, 12)
        _, work, version, requests = r.phone("a", DUE, "daily", "load_model", "requests", cpu=8, disk=DISK)
        print(
            f"day {day}: runs model {version}, after {sum('/blobs/' in it['path'] for it in requests)} "
            f"download(s); {work['problem']}"
        )
    return version != 2


main(play)
