"""With separate keepers and two witnesses down, nodes stop giving receipts once two keepers have been restarted, one
at a time.

control: no keeper is restarted. raft: the same restarts on the default core, which goes on.
"""

import sys
import time
from core import Core
from rig import need, run, say


def play(is_control):
    r = Core("--core=" + ("raft" if "raft" in sys.argv else "segments"), "--relay=off", "--tokens=off", keepers=True)
    r.up()
    for witness in r.all("witness")[:2]:
        witness.kill()
    r.save(10)
    say("two witnesses are down, and ten uploads were saved")
    for keeper in r.all("keeper")[: 0 if is_control else 2]:
        keeper.process.terminate(), keeper.process.wait(), keeper.start()
        need("it is ready", keeper.is_ready), time.sleep(5)
        say(keeper, "has restarted, and is ready")
    outcomes = r.upload(10, 70)
    say(
        "ten phones that try for 70 s:",
        dict(outcomes),
        "; ready:",
        [it for it in r.all("keeper", "aggregator") if it.is_ready()],
    )
    return outcomes["saved"] < 10


run(play)
