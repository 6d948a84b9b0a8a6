"""One flipped bit in the state's last 24 bytes is taken for a restore. With `control`, the bit is 100 bytes into the
file.
"""

import sys

sys.dont_write_bytecode = True
from rig import CONTROL, each, main, sent, sql

PHONES = ["a", "b"]


def play(r):
    r.job("job", sql("region, COUNT(*) AS warnings FROM warnings GROUP BY region"))

    def launch(*steps):
        return each(lambda name: r.phone(name, *steps, cpu=8), PHONES)

    launch("opt_in", "describe", "fetch")
    r.go(1, 12)
    launch("warn", "check_in", "warn")
    for name in PHONES:
        with open(r.folder / "phones" / name / "app/state", "r+b") as file:
            whole = bytearray(file.read())
            whole[100 if CONTROL else -5] ^= 4
            file.seek(0), file.write(whole)
    for day in 2, 3, 4:
        r.go(day, 12)
        print(day, [(it[-1]["code"], it[-1]["days_lost"]) for it in launch("describe", "fetch", "warn", "check_in")])
    found = {
        name: (sent(it, "job"), it[-1]["told"]["job"]) for name, (it,) in zip(PHONES, launch("history"), strict=False)
    }
    print("Of 5 warnings, saved uploads hold (and the last told):", found)
    return found["a"][0] != 5


main(play)
