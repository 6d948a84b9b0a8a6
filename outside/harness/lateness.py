"""Making each group's leader late, so that fronts give its batches to followers."""

import random
import signal
import threading
import time

# A front passes over a replica that is silent for 100 ms. The first two stay under that, and `crawl` goes over it.
DELAYS_S = {"lag": 0.05, "crawl": 0.14}
STOPPED_S, RUNNING_S = (0.03, 0.09), (0.005, 0.015)
# Some eighty uploads, and far more than fronts send to a replica that has no batches.
SAMPLE_BYTES = 48 << 10


class Lateness:
    """`lag` delays what fronts send to a leader, `crawl` all that is sent to it, and `stutter` keeps stopping it."""

    def __init__(self, cluster, how):
        self.cluster, self.how, self.over = cluster, how, threading.Event()
        self.replicas = [machine for machine in cluster.machines.values() if machine.role == "aggregator"]
        self.fronts = [machine.name for machine in cluster.machines.values() if machine.role == "front"]
        self.stutterers = {}

    def __enter__(self):
        """Returns once the followers are given most batches, so that the blows fall on that."""
        self.slow_the_leaders()
        self.cluster.wait_until("followers relieve their leaders", self.are_relieved)

    def __exit__(self, *_):
        self.over.set()
        for stutterer in self.stutterers.values():
            stutterer.join()
        self.cluster.network.delays.clear()
        self.cluster.site.record("late", began=self.began, how=self.how, **self.relief)

    def slow_the_leaders(self):
        self.leaders = self.leaders_now()
        self.began, self.before = time.monotonic(), self.given()
        for leader in self.leaders:
            if self.how != "stutter":
                for source in self.fronts if self.how == "lag" else self.cluster.machines:
                    self.cluster.network.delays[source, leader.name] = DELAYS_S[self.how]
            elif leader not in self.stutterers:
                self.stutterers[leader] = threading.Thread(target=self.stutter, args=(leader,), daemon=True)
                self.stutterers[leader].start()

    def are_relieved(self):
        """Batches that go elsewhere because the lead has moved do not count."""
        to_leaders, to_followers = (now - then for now, then in zip(self.given(), self.before, strict=True))
        if to_leaders + to_followers < SAMPLE_BYTES:
            return False
        self.relief = dict(to_leaders=to_leaders, to_followers=to_followers)
        if self.leaders and self.leaders == self.leaders_now() and to_followers > to_leaders:
            return True
        self.slow_the_leaders()
        return False

    def leaders_now(self):
        names = self.cluster.leaders()
        return [replica for replica in self.replicas if replica.name in names]

    def given(self):
        """The bytes that fronts have sent to the leaders, and to their followers."""
        sent, followers = self.cluster.network.sent, [r for r in self.replicas if r not in self.leaders]
        return [sum(sent[f, r.name] for f in self.fronts for r in some) for some in (self.leaders, followers)]

    def stutter(self, leader):
        process = leader.process
        while not self.over.wait(random.uniform(*RUNNING_S)) and leader.process is process:
            leader.signal(signal.SIGSTOP)
            time.sleep(random.uniform(*STOPPED_S))
            leader.signal(signal.SIGCONT)
