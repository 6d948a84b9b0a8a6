"""Making the busiest node late, so that fronts give their batches to another."""

import random
import signal
import threading
import time

from .cluster import SAMPLE_BYTES

# A front passes over a node that is 20 ms later than another. `crawl` also has it send each batch to a second node.
DELAYS_S = {"lag": 0.05, "crawl": 0.14}
STOPPED_S, RUNNING_S = (0.03, 0.09), (0.005, 0.015)


class Lateness:
    """`lag` delays what fronts send to the node, `crawl` all that is sent to it, and `stutter` keeps stopping it."""

    def __init__(self, cluster, how):
        self.cluster, self.how, self.over = cluster, how, threading.Event()
        self.stutterer = threading.Thread(target=self.stutter, daemon=True)

    def __enter__(self):
        """Returns once the others are given most batches, so that the blows fall on that."""
        self.node = self.cluster.writer()
        self.began, self.before = time.monotonic(), self.cluster.given()
        if self.how == "stutter":
            self.stutterer.start()
        else:
            for source in self.cluster.machines.values():
                if source.role == "front" or self.how == "crawl":
                    self.cluster.network.delays[source.name, self.node.name] = DELAYS_S[self.how]
        self.cluster.wait_until("other nodes relieve the late one", self.is_relieved)

    def __exit__(self, *_):
        self.over.set()
        if self.how == "stutter":
            self.stutterer.join()
        self.cluster.network.delays.clear()
        self.cluster.site.record("late", began=self.began, how=self.how, **self.relief)

    def is_relieved(self) -> bool:
        sample = self.cluster.given() - self.before
        if sample.total() < SAMPLE_BYTES:
            return False
        self.relief = dict(to_it=sample[self.node], to_others=sample.total() - sample[self.node])
        if 2 * sample[self.node] < sample.total():
            return True
        self.began, self.before = time.monotonic(), self.cluster.given()
        return False

    def stutter(self):
        process = self.node.process
        while not self.over.wait(random.uniform(*RUNNING_S)) and self.node.process is process:
            self.node.signal(signal.SIGSTOP)
            time.sleep(random.uniform(*STOPPED_S))
            self.node.signal(signal.SIGCONT)
