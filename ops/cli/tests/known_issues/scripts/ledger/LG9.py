"""After a power cut of an hour, one proposer's clock is an hour slow and another proposer stays down. Time stands
still.
"""

from rig import Rig, need, run, say, within


def play(is_control):
    rig = Rig()
    slow, right, down = rig.all("ledger")
    rig.own_clock(slow)
    rig.up()
    assert rig.check_in() == "saved"
    for machine in rig.all("ledger"):
        machine.kill()
    before = rig.checkpoint().time
    rig.skip(3600, speed=10)
    rig.own_clock(slow, -3600)
    slow.start()
    need(
        "the first proposer leads",
        lambda: slow.log().rpartition("serving the ledger")[2].count("now leads") and slow.get("/livez")[0],
    )
    right.start()
    if is_control:
        down.start()
    has_moved = within(60, lambda: rig.checkpoint().time > before + 3000, every=1)
    say(f"witnessed time is {(rig.clock.now() - rig.checkpoint().time) // 60} minutes old, and {rig.leader()} leads")
    say(rig.status()[1].partition("error:")[2])
    if not has_moved:
        slow.kill()
        need("time moves with the right proposer alone", lambda: rig.checkpoint().time > before + 3000, 20)
        say("time moves once the slow proposer is killed too")
    return not has_moved


run(play)
