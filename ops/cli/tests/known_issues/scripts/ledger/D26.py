"""On nodes, one token pays for two different uploads of a day. Both are told `saved`, and only one counts.

control: the same on Raft, which refuses the second.
"""

from core import Core
from rig import need, run, say


def play(is_control):
    r = Core("--core=" + ("raft" if is_control else "segments"), "--relay=off", "--tokens=on")
    r.up()
    phone, first = r.one(60)
    need("the first is saved", lambda: first == "saved", 1)
    verified, token = phone.sealed.verified, phone.sealed.token
    second = r.resend(phone.seal(verified, phone.count(verified), token))
    r.go_to(r.first + 3)
    counted = sum(r.settled(r.first, r.first + 1).values())
    say(f"the two uploads are told {first} and {second}, and the release counts {counted}")
    return [first, second].count("saved") != counted


run(play)
