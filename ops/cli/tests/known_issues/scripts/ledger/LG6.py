"""Stock witnesses get more than one request a second while a proposer is cut off from its peers."""

import secrets
import time
from rig import Rig, run, say
from stock_witness import StockWitness


class Timed(StockWitness):
    def add_checkpoint(self, body):
        self.__dict__.setdefault("times", []).append(time.monotonic())
        return super().add_checkpoint(body)


def play(is_control):
    witnesses = []

    def stock(rig):
        witnesses.extend(Timed(f"stock-{n}", rig.address, lambda: int(time.time())) for n in range(4))
        return "".join(f'\n[[stock_witness]]\nkey = "{it.key}"\nurl = "{it.url}"\n' for it in witnesses)

    rig = Rig(stock=stock, test_clock=False)
    proposers = rig.all("ledger")
    rig.proxy(proposers, proposers)
    rig.up(job=False)
    if not is_control:
        rig.links.cut(proposers[2:], proposers[:2])
    began, made = time.monotonic(), 0
    while time.monotonic() < began + 60:
        made += not rig.tally("token", "create", secrets.token_hex(4), "--role", "reader").returncode
    times = [it for it in witnesses[0].times if it > began]
    gaps = [b - a for a, b in zip(times, times[1:], strict=False)]
    close = [it for it in gaps if it < 0.95]
    say(
        f"{made} changes; {len(times)} requests to one witness; {len(close)} under a second after the last; "
        f"the least gap {min(gaps):.3f} s"
    )
    return close


run(play)
