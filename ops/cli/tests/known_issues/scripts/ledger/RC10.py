"""Late retries for a far triple's shards get no verdict while over 64 pages of digests are in use. Nothing is faulty.

control: the triples are not apart.
"""

import random
import sys
import time
from core import Core
from rig import need, run, say


def play(is_control):
    r = Core("--core=segments", "--groups=3", "--relay=off", "--tokens=off", hour=0.1)
    nodes = r.all("aggregator")
    r.proxy(nodes, nodes)
    r.up()
    # One saved upload for each shard and hour stands for a phone that lost its receipt.
    uploads = {}
    for slot in range(r.first, r.first + 42):
        r.go_to(slot)
        while sum(it[0] == slot for it in uploads) < 3:
            phone, outcome = r.one()
            if outcome == "saved":
                uploads[phone.sealed.verified.slot, phone.sealed.verified.key_id] = phone.sealed.upload
    r.go_to(slot + 2)
    need("every hour is released", lambda: isinstance(r.counted(slot, slot + 1), dict), 200)
    if not is_control:
        r.links.delay |= {(a.name, b.name): 0.04 for a in nodes for b in nodes if a.group != b.group}
    time.sleep(3)
    waiting = list(uploads.values())
    for attempt in range(1, 11):
        if "shuffled" in sys.argv:
            random.shuffle(waiting)
        waiting = [it for it in waiting if r.resend(it) != "saved"]
        say(f"after retry {attempt}, {len(waiting)} of {len(uploads)} have no verdict")
    say("`tally status` exits with", r.status()[0])
    return bool(waiting)


run(play)
