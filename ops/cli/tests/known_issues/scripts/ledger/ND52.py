"""On nodes, one client seals an upload for ten hours ahead. A power cut then costs the triple its batches, and an hour
that begins after the recovery is lost too.

control: that upload is sealed for the present hour.
"""

import json
import shutil
import time
from core import Core
from phone import sealing
from rig import run, say


def play(is_control):
    r = Core("--core=segments", "--relay=off", "--tokens=off")
    for node in r.all("aggregator"):
        path = node.folder / "node.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"silence_ms": 6000}))
    r.up()
    r.save(5)
    seal, ahead = sealing.seal, 0 if is_control else 10
    sealing.seal = lambda trust, offer, key, slot, plain: seal(trust, offer, key, slot + ahead, plain)
    say("the odd upload is told", r.one(10)[1])
    sealing.seal = seal
    r.go_to(r.first + 1)
    r.save(5)
    time.sleep(3)
    for machine in r.all():
        machine.kill()
    for node in r.all("aggregator"):
        shutil.rmtree(node.folder / "data/aggregator/store/batches")
    for machine in r.all():
        machine.start()
    time.sleep(18)
    r.go_to(r.first + 6)
    r.save(5)
    r.go_to(r.first + 14)
    return not r.is_whole(r.first + 6, r.first + 7)


run(play)
