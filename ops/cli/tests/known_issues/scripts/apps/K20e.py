"""On a full disk only 64 writes are kept, though the state has half a megabyte of padding. With `control`, the disk
has room.
"""

from rig import CONTROL, WARNINGS, code, each, main, sent

APP = """
    result = 0
    for _ in range(100):
        events.links_scanned.record()
        try:
            tally.flush()
        except sdk.TallyError:
            result += 1
    warn(5)
"""


def play(r):
    r.job("warnings", WARNINGS)
    each(lambda name: r.phone(name, "opt_in", "describe", "fetch", cpu=8), "abc")
    r.go(1, 12)
    steps = [code(APP), code("time.sleep(11)"), "errors", code("os._exit(0)")]
    for thrown, _, errors in each(lambda name: r.phone(name, *steps, cpu=8, disk=None if CONTROL else 0), "abc"):
        print(f"flush threw {thrown} times of 100; {errors}")
    r.go(2, 12)
    said = each(
        lambda name: r.phone(
            name, code("result = len(events.links_scanned.test_rows())"), "check_in", "errors", "history", cpu=8
        ),
        "abc",
    )
    kept = [(scans, sent(history), it["code"], errors) for scans, it, errors, history in said]
    print("With room again, of 100 scans and 5 warnings:", kept)
    return kept != [(100, 5, "saved", [])] * 3


main(play)
