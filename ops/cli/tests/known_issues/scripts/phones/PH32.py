"""Once-a-day phones all give a run to the fetch within the same four days, so jobs on check_ins dip, and then read
high.
"""

import sys

sys.dont_write_bytecode = True
import re
from rig import CONTROL, DAY, each, main

PHONES, LAST = [f"p{n}" for n in range(8)], 9


def play(r):
    r.job(
        "seen",
        "SELECT WITH DIFFERENTIAL_PRIVACY OPTIONS (epsilon = 1) "
        "region, COUNT(*) AS phones, COUNTIF(warnings_seen > 1) AS twice FROM check_ins GROUP BY region",
    )
    for day in [0, *range(3, LAST + 1)]:
        r.go(day, 12)
        each(
            lambda name, day=day: r.phone(name, *(["warn"] if day else ["opt_in", "describe"]), "daily", cpu=8), PHONES
        )
        if CONTROL and day in (4, 6):
            each(lambda name: r.phone(name, "daily", cpu=8, error_s=7200), PHONES)
    twice = 0
    for name, (history,) in zip(PHONES, each(lambda name: r.phone(name, "history", cpu=8), PHONES), strict=False):
        told = {(it["time"] - r.day0) // DAY: re.search(r"twice (\d)", str(it["told"]["seen"]))[1] for it in history}
        print(name, "had one warning a day, and told `twice`:", told)
        twice += "1" in told.values()
    r.go(LAST + 1, 0.1)
    r.let_slots_close()
    counts = [r.check_ins("seen", day) for day in range(3, LAST + 1)]
    print(f"{len(PHONES)} phones ran on each of days 3 to {LAST}. The releases' check-ins: {counts}")
    return twice or min(counts) < len(PHONES)


main(play, start_hour=0.5)
