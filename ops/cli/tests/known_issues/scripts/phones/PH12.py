"""A group is down for 26 hours, with every disk whole. With `control`, it is back two hours sooner, before midnight."""

import time
from rig import CONTROL, each, main


def play(r):
    r.job(
        "warnings",
        "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) "
        "region, COUNT(*) AS warnings FROM warnings GROUP BY region",
    )
    phones = "abc"
    each(lambda name: r.phone(name, "opt_in", "describe", "fetch", ["warn", {"times": 5}], cpu=8), phones)

    def check_in(when):
        results = each(lambda name: r.phone(name, "check_in", "requests", cpu=8), phones)
        print(when, [(said["code"], [it["status"] for it in requests]) for said, requests in results])

    r.go(1, 23)
    r.kill(*r.machines("aggregator"))
    r.go(1, 23.5)
    check_in("day 1, 23:30")
    r.go(2, 22)
    check_in("day 2, 22:00")
    r.set_clock(r.at(2, 23 if CONTROL else 25))
    time.sleep(5)
    r.up(*r.machines("aggregator"))
    r.go(2, 23.1 if CONTROL else 25.1)
    r.let_slots_close(30)
    time.sleep(5)
    check_in("the group is back")
    r.go(4, 12)
    check_in("day 4, 12:00")
    lost = 0
    for name, (history,) in zip(phones, each(lambda name: r.phone(name, "history", cpu=8), phones), strict=False):
        told = [(it["delivery"], it["told"]["warnings"]) for it in history]
        print(name, told)
        lost += sum(delivery == "saved" and bool(counts) for delivery, counts in told) != 1
    return lost


main(play)
