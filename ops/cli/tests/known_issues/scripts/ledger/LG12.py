"""Two witnesses are 19 minutes fast, and a third restarts. Witnessed time leaps ahead, and stays there after its
return.
"""

import secrets
import time
from rig import Rig, need, run, say


def play(is_control):
    rig = Rig()
    *fast, restarted, _ = rig.all("witness")
    for witness in fast:
        rig.own_clock(witness)
    rig.up()

    def change():
        return not rig.tally("token", "create", secrets.token_hex(4), "--role", "reader").returncode

    def lead():
        assert change()
        time.sleep(1)
        return round((rig.checkpoint().time - rig.clock.now()) / 60)

    for witness in fast:
        witness.kill()
        rig.own_clock(witness, 19 * 60)
        witness.start()
        need(f"{witness} is ready", lambda witness=witness: change() and witness.is_ready())
    assert lead() == 0
    if not is_control:
        restarted.kill()
    lead()
    if not is_control:
        restarted.start()
    need(f"{restarted} is ready", lambda: change() and restarted.is_ready())
    minutes = lead()
    say(f"with all four up, witnessed time is {minutes} minutes ahead")
    for witness in fast:
        rig.own_clock(witness, 0)
    say("once the clocks are set right, a change is witnessed:", change(), rig.status()[1].partition("error:")[2])
    return minutes > 5


run(play)
