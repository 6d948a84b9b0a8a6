"""The operator with a stopwatch, against the real SDK and relay. `ops/cli/tests/commands/sdk.rs` runs it.

Half of the phones have no warnings. The other half have recorded 1,000, and record another before each task and during
each request to the relay, as if the operator had sent them a link. Each fetches tokens, checks in, loses its receipt, sends the
upload again and updates its model. Every pause that the phone makes, before a request or before it returns to the app, is
compared between the two halves. Network time is left out, since it could only hide a difference.

Arguments: the deployment's public folder, and one credential for each phone.
"""

import math
import random
import shutil
import statistics
import sys
import tempfile
import time
from collections import Counter, defaultdict
from multiprocessing import get_context
from pathlib import Path

import tally_sdk
from app import describe, warn
from events import Events
from tally_sdk import Https, Outcome

PUBLIC, CREDENTIALS = Path(sys.argv[1]), sys.argv[2:]
DEPLOYMENT = tally_sdk.read_deployment(PUBLIC)
# Standard deviations of the rank-sum statistic. Equal distributions pass it in one comparison in three million.
TOO_FAR = 5.1


class Stopwatch:
    """Notes how long the phone was silent before each event, and what the event was."""

    def __init__(self):
        self.pauses, self.task, self.since = {}, "open", time.perf_counter()
        # What happens to the phone while the stopwatch is not running.
        self.meanwhile = lambda: None

    def note(self, event):
        self.pauses.setdefault(f"{self.task}: {event}", time.perf_counter() - self.since)
        self.since = time.perf_counter()

    def run(self, task, call):
        self.meanwhile()
        self.task, self.since = task, time.perf_counter()
        result = call()
        self.note("returns")
        return result


class Watched(Https):
    def __init__(self, server, stopwatch):
        self.server, self.stopwatch, self.loses_receipts = server, stopwatch, False

    def send(self, request):
        self.stopwatch.note(f"posts {len(request.body)} bytes" if request.body else request.path.split("/")[2])
        try:
            if request.body and self.loses_receipts:
                raise ConnectionResetError
            return self.server.send(request)
        finally:
            self.stopwatch.meanwhile()
            self.stopwatch.since = time.perf_counter()


def until_done(call):
    deadline = time.monotonic() + 120
    while (result := call()).outcome == Outcome.RETRY:
        assert time.monotonic() < deadline, result
    return result.code


def prepared():
    """The folders of a quiet phone and a warned one. The second begins as a copy of the first, because a new phone draws
    the day on which it will fetch its next token. Two draws would make the halves differ in more than their warnings."""
    quiet, warned = tempfile.mkdtemp(), tempfile.mkdtemp()
    events = Events(quiet, DEPLOYMENT)
    events.tally.test_backdate_installation()
    describe(events)
    events.tally.flush()
    shutil.copytree(quiet, warned, dirs_exist_ok=True)
    events = Events(warned, DEPLOYMENT)
    for _ in range(1000):
        warn(events)
    # This flushes, and fails if any row was refused.
    print(f"A warned phone has room for {len(events.warnings.test_rows())} of its warnings")
    events.tally.test_settle_warnings()
    return [quiet, warned]


def live_a_day(template, is_warned, credential):
    """Returns the phone's pauses, the sizes of its files, and whether its upload told a job anything."""
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree(template, folder, dirs_exist_ok=True)
        watch = Stopwatch()
        relay = Watched(tally_sdk.https(DEPLOYMENT), watch)
        issuer = Watched(tally_sdk.issuer(DEPLOYMENT, lambda: credential), watch)
        events = watch.run("open", lambda: Events(folder, DEPLOYMENT, relay))
        tally = events.tally
        # Otherwise a copied folder would tell the jobs nothing.
        tally.test_backdate_installation()
        if is_warned:
            warn(events)
        assert until_done(lambda: watch.run("tokens", lambda: tally.fetch_tokens(issuer))) == "stocked"

        # Calling the bindings warms this thread's caches, and that alone makes its next call 25 microseconds quicker. So
        # from here on a quiet phone makes the same calls, to a folder that has opted out and keeps nothing.
        decoy = Events(tempfile.mkdtemp(), DEPLOYMENT, relay)
        decoy.tally.opt_out()
        watch.meanwhile = lambda: warn(events if is_warned else decoy)
        relay.loses_receipts = True
        while watch.run("check-in", tally.check_in).code != "unanswered":
            pass
        tally.flush()
        # A stamp's name ends with a random number.
        files = [it for it in Path(folder).iterdir() if not it.name.startswith("checkpoint")]
        sizes = sorted(("stamp" if it.name.startswith("stamp-") else it.name, it.stat().st_size) for it in files)
        relay.loses_receipts = False
        assert until_done(lambda: watch.run("retry", tally.check_in)) == "saved"
        watch.run("model", tally.update_model)
        tally.flush()
        return watch.pauses, sizes, any(job.counts for job in tally.history()[0].jobs)


def rank_sum(quiet, warned):
    """The Mann-Whitney statistic, in standard deviations from what equal distributions give."""
    pairs = len(quiet) * len(warned)
    wins = sum((a < b) + (a == b) / 2 for a in quiet for b in warned)
    return (wins - pairs / 2) / math.sqrt(pairs * (len(quiet) + len(warned) + 1) / 12)


def main():
    templates = prepared()
    kinds = [number % 2 for number in range(len(CREDENTIALS))]
    random.shuffle(kinds)
    # Each phone has a new process, so that work which a process does only once is timed too.
    with get_context("spawn").Pool(12, maxtasksperchild=1) as pool:
        phones = [(templates[kind], kind == 1, credential) for kind, credential in zip(kinds, CREDENTIALS)]
        days = pool.starmap(live_a_day, phones, chunksize=1)
    pauses = defaultdict(lambda: ([], []))
    for kind, (day, _, _) in zip(kinds, days):
        for event, pause in day.items():
            pauses[event][kind].append(pause)
    table, leaks = [], []
    for event, (quiet, warned) in pauses.items():
        z = rank_sum(quiet, warned)
        medians = " and ".join(f"{1000 * statistics.median(half):8.2f}" for half in (quiet, warned))
        table.append(f"{event:32} medians {medians} ms, z = {z:5.2f}")
        if abs(z) > TOO_FAR:
            leaks.append(event)
    table = "\n".join([*table, f"{sum(told for _, _, told in days)} of {sum(kinds)} warned phones counted in time"])
    print(table)
    assert not leaks, f"the phone's warnings show in {leaks}:\n{table}"
    seen = Counter((kind, str(sizes)) for kind, (_, sizes, _) in zip(kinds, days))
    assert len({sizes for _, sizes in seen}) == 1, f"the sizes of the phones' files differ: {seen}"


if __name__ == "__main__":
    main()
