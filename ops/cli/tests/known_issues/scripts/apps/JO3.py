"""After `tally build retire`, an upload that never arrived gets no verdict, and its events are given up.

The operator upgrades first, as the manual says. With `control`, no build is retired.
"""

import re
import time
from rig import BIN, CONTROL, WARNINGS, each, main, sent


def play(r):
    r.job("warnings", WARNINGS)
    mishaps = {"a": "lost upload", "b": "kill before", "c": "no connection"}
    each(lambda name: r.phone(name, "opt_in", "describe", "fetch", cpu=8), mishaps)
    build = r.folder / "newer-build"
    build.write_bytes((BIN / "tally-aggregator").read_bytes() + b"\0")
    build.chmod(0o755)
    print(
        each(
            lambda work: work(),
            [lambda: r.tally("upgrade", build, "--commit", "1" * 40, patience=0), lambda: start_new_group(r)],
        )[0]
    )
    # The last day on which the old build is offered.
    r.go(1, 18)
    each(
        lambda name: r.phone(name, ["warn", {"times": 5}], ["mishap", {"what": mishaps[name]}], "check_in", cpu=8),
        mishaps,
    )
    old = re.search(r"build (\w+),", r.phone("a", "history")[0][0]["text"])[1]
    if not CONTROL:
        print(r.tally("build", "retire", old))
    for day, hour in (1, 18.3), (2, 8), (2, 20), (3, 8):
        r.go(day, hour)
        for name, (said, requests) in zip(
            mishaps, each(lambda name: r.phone(name, "check_in", "requests", cpu=8), mishaps), strict=False
        ):
            print(
                f"day {day} {hour}h, {mishaps[name]}: {said['code']}, {[it['status'] for it in requests]}",
                requests[0].get("body", "")[:120],
            )
    counts = [sent(r.phone(name, "history")[0]) for name in mishaps]
    print("Of 5 warnings each, saved uploads hold", counts)
    return counts != [5] * 3


def start_new_group(r):
    deadline = time.monotonic() + 60
    while len(r.machines("aggregator-1")) < 3 and time.monotonic() < deadline:
        time.sleep(0.2)
    time.sleep(2)
    r.up(*r.machines("aggregator-1"))


main(play)
