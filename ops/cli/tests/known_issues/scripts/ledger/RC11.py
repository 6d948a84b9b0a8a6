"""After a triple loses its disks, one proposer's fast clock has uploads that are saved hours later logged as lost.

control: that clock is right.
"""

import time
from core import Core
from rig import need, run, say


def play(is_control):
    r = Core("--core=segments", "--relay=off", "--tokens=off", hour=2)
    r.own_clock(r["ledger-1"])
    r.up()
    r.save(5)
    say("a power cut; the nodes return with empty disks" + ", and ledger-1's clock is 8 hours fast" * (not is_control))
    [it.kill() for it in r.all()], time.sleep(0.5)
    [it.wipe() for it in r.all("aggregator")]
    r.errors["ledger-1"] = 0 if is_control else 8 * 3600
    r.share_clock()
    [it.start() for it in r.all("witness", "ledger", "front")]
    need("the ledger is ready", lambda: all(it.is_ready() for it in r.all("ledger")))
    [it.start() for it in r.all("aggregator")]
    need("all are ready", lambda: all(it.is_ready() for it in r.all()))
    time.sleep(15)

    r.errors["ledger-1"] = 0
    r.share_clock(), r["ledger-1"].kill(), r["ledger-1"].start()
    need("ledger-1 is ready", r["ledger-1"].is_ready)
    hours = range(r.first + 2, r.first + 11, 2)
    for slot in hours:
        r.go_to(slot), time.sleep(3), r.save(10)
        say(
            f"hour {slot - r.first}: every clock is right, ten uploads are saved, and `tally status` exits with",
            r.status()[0],
        )
    r.go_to(slot + 2)
    return not all([r.is_whole(slot, slot + 1, 90) for slot in hours])


run(play)
