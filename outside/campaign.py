"""Plays fault schedules against real deployments, and judges each record. Seeds 0 and 1000 are the fixed tours."""

import argparse
import os
import shutil
import signal
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import judge  # noqa: F401
from harness import schedules, strains
from harness.run import REPOSITORY, Run
from judge.record import Record, read_events
from judge.rules import RULES, judge_all


def options():
    parser = argparse.ArgumentParser(prog="outside/run", description=__doc__)
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("last", type=int, nargs="?", help="the last seed")
    parser.add_argument("--at-once", type=int, default=max(1, len(os.sched_getaffinity(0)) // 5), help="runs at a time")
    parser.add_argument("--rate", type=int, default=400, help="the most check-ins a second in each run")
    parser.add_argument("--tally", type=Path, default=REPOSITORY / "target/debug/tally", help="the program to check")
    parser.add_argument("--into", type=Path, default=REPOSITORY / "target/outside-runs", help="where runs are kept")
    parser.add_argument("--judge-only", action="store_true", help="judge the records that are there")
    parser.add_argument("--play-only", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def play(folder, seed, given):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    shutil.rmtree(folder, ignore_errors=True)
    schedule = (strains if seed >= strains.FIRST_SEED else schedules).drawn(seed) if seed else schedules.TOUR
    Run(folder, given.tally.absolute(), schedule, crowds=max(2, given.rate // 130), rate=given.rate).play()


def check(seed, given):
    """Each run has a process of its own, since its proxies keep an interpreter busy. Only a failure keeps its disks."""
    folder = given.into.absolute() / str(seed)
    if not given.judge_only:
        passed_on = [f"--rate={given.rate}", f"--tally={given.tally}", f"--into={given.into}"]
        subprocess.run([sys.executable, __file__, str(seed), "--play-only", *passed_on])
    record = Record(read_events(folder))
    verdicts = judge_all(record)
    broken = [verdict for verdict in verdicts if verdict.violations]
    sums = Counter(
        runs=1,
        failed=int(bool(broken)),
        faults=len({fault.began for fault in record.events["fault"]}),
        uploads=len(record.uploads),
        saved=sum("saved" in heard for heard in record.receipts.values()),
        releases=len(record.releases),
    )
    lines = [f"seed {seed}: {f'FAILED, see {folder}' if broken else 'passed'}; {told(sums, since='faults')}"]
    lines += [f"  {v.rule}, {len(v.violations)} of {v.cases}: {v.violations[0]}" for v in broken]
    lines += [f"  excused by lost disks, {v.rule}: {case}" for v in verdicts for case in sorted(set(v.excused))]
    print("\n".join(lines), flush=True)
    for part in [] if broken else folder.iterdir():
        if part.name != "record":
            shutil.rmtree(part) if part.is_dir() else part.unlink()
    return sums, verdicts


def told(sums, since):
    names = ["runs", "failed", "faults", "uploads", "saved", "releases"]
    return ", ".join(f"{sums[name]:,} {name}" for name in names[names.index(since) :])


def main():
    given = options()
    if given.play_only:
        return play(given.into.absolute() / str(given.first), given.first, given)
    with ThreadPoolExecutor(given.at_once) as pool:
        results = list(pool.map(lambda seed: check(seed, given), range(given.first, (given.last or given.first) + 1)))
    for index in range(len(RULES)):
        verdicts = [its_verdicts[index] for _, its_verdicts in results]
        words = ", ".join(f"{word} in {runs}" for word, runs in Counter(v.word for v in verdicts).most_common())
        print(f"{verdicts[0].promise:8}{verdicts[0].rule:34}{sum(v.cases for v in verdicts):>11,} cases  {words}")
    sums = sum((its_sums for its_sums, _ in results), Counter())
    print(told(sums, since="runs"))
    return int(sums["failed"] > 0)


if __name__ == "__main__":
    sys.exit(main())
