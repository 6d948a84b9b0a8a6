"""With typical noise and releases that do not divide 28 days, busy phones hold back whole answers, unmarked. With
`control`, releases are '4d'.
"""

import sys

sys.dont_write_bytecode = True
import json

from rig import CONTROL, each, main, sql

DAYS, EACH = 60, [18, 20, 22, 24]
# The rig's own history does not tell a whole answer from its narrow counts.
TOLD = [
    "python",
    {"code": "[[it.held_back, it.declined, it.counts] for it in tally.history()[0].jobs if it.name == 'warnings']"},
]


def play(r):
    options = f"epsilon = 2, noise = 'typical', days = {DAYS}, releases = '{4 if CONTROL else 20}d'"
    r.job("warnings", sql("COUNT(*) AS warnings FROM warnings", options))
    each(lambda n: r.phone(f"p{n}", "opt_in", "describe", "fetch", cpu=8), EACH)
    held = {n: [] for n in EACH}
    for day in range(1, DAYS + 1):
        r.go(day, 12)
        for n, steps in zip(
            EACH,
            each(lambda n: r.phone(f"p{n}", "fetch", ["warn", {"times": n}], "check_in", TOLD, cpu=8), EACH),
            strict=False,
        ):
            assert steps[-2]["code"] == "saved", steps[-2]
            told = steps[-1]
            if told == [[True, False, []]]:
                held[n].append(day)
            else:
                assert f"warnings {n}" in str(told), told
    print("whole answers that were not sent, by warnings a day:", held)
    r.go(DAYS + 1, 3)
    r.let_slots_close()
    caveats = [
        it["kind"]
        for it in json.loads(r.tally("release", "get", "warnings", 15 if CONTROL else 3, "--json"))["caveats"]
    ]
    print("the last release's caveats:", caveats)
    return any(held.values()) and not {"may_hold_back", "shared_limit"} & set(caveats)


main(play)
