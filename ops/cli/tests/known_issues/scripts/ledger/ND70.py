"""On nodes, with the ledger down, every keeper restarts in turn between two of the nodes' probes. No receipt follows.
The nodes are paused meanwhile, so that no probe can fall in between.

control: they are not paused, and each restart is followed by three seconds.
"""

import signal
import time
from core import Core
from rig import need, run, say


def play(is_control):
    r = Core("--core=segments", "--relay=off", "--tokens=off", keepers=True)
    r.up()
    r.save(5)
    time.sleep(10)
    for replica in r.all("ledger"):
        replica.kill()
    paused = [] if is_control else r.all("aggregator")
    for node in paused:
        node.signal(signal.SIGSTOP)
    for keeper in r.all("keeper"):
        keeper.kill()
        keeper.start()
        need("it is ready", keeper.is_ready)
        time.sleep(3 if is_control else 0)
    for node in paused:
        node.signal(signal.SIGCONT)
    outcomes = r.upload(5, 15)
    say("five phones that try for 15 s:", dict(outcomes))
    return outcomes["saved"] < 5


run(play)
