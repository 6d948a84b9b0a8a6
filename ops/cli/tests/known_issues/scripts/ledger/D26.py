"""On nodes, one token pays for two different uploads of a day. Both are told `saved`, and only one counts.

control: the first upload is only sent again.
"""

from core import Core
from rig import need, run, say


def play(is_control):
    r = Core("--relay=off", "--tokens=on")
    r.up()
    phone, first = r.one(60)
    need("the first is saved", lambda: first == "saved", 1)
    verified, token = phone.sealed.verified, phone.sealed.token
    second = r.resend(phone.sealed.upload if is_control else phone.seal(verified, phone.count(verified), token))
    r.go_to(r.first + 3)
    counted = sum(r.settled(r.first, r.first + 1).values())
    say(f"the two uploads are told {first} and {second}, and the release counts {counted}")
    uploads = [first] if is_control else [first, second]
    return uploads.count("saved") != counted


run(play)
