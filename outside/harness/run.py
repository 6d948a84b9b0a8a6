"""One run, from `tally init` to the last release."""

import contextlib
import itertools
import json
import multiprocessing
import random
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from phone.messages import TRUST

from . import accounts, auditor, changes, crowd, engineer, rush, workload
from .cluster import Cluster, Stuck
from .faults import Fault, choose_victims
from .lateness import Lateness
from .site import Site
from .sleeper import Sleeper

REPOSITORY = Path(__file__).parents[2]
# The cluster has recovered when so many new uploads in a row have got receipts, whatever their route and group.
STREAK = 150


class Run:
    def __init__(self, folder, tally, schedule, crowds, rate):
        (folder / "record").mkdir(parents=True)
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.site, self.schedule, self.crowds, self.rate = Site(folder), schedule, crowds, rate
        self.chance = random.Random(schedule.seed)
        self.site.clock.set((int(time.time()) // 86_400 * 24 + schedule.start_hour) * 3600, speed=0)
        self.cluster = Cluster(self.site, tally, schedule.shape, workload.SECRET[:14])
        self.processes = multiprocessing.get_context("spawn")
        self.stopping, self.progress, self.clients = self.processes.Event(), crowd.Progress(self.processes), []
        self.rush = rush.Signals(self.processes)

    def play(self):
        self.site.record(
            "run",
            schedule=self.schedule._asdict(),
            trust=TRUST.write(self.site.trust()),
            endorsers=self.site.endorsers(),
        )
        try:
            self.set_up()
            self.start_clients()
            self.recover()
            for number, episode in enumerate(self.schedule.episodes):
                if number % 3 == 0:
                    for machine in self.cluster.machines.values():
                        machine.back_up()
                    self.recover()
                self.suffer(episode)
            self.stop_clients()
            sleeper = Sleeper(self.site, self.schedule.seed)
            self.cluster.wait_until("a last upload is sealed", sleeper.seal)
            self.collect(once_released=sleeper.send)
        except Stuck as stuck:
            self.site.record("stuck", waiting_for=str(stuck))
        finally:
            self.cluster.shut_down()
            for client in self.clients:
                client.kill()
        self.search()

    def set_up(self):
        cluster, sql = self.cluster, self.site.folder / "in-sql.sql"
        cluster.tend()
        cluster.insist("build", "publish", "--commit", "first")
        cluster.insist("model", "publish", "--version", "1", REPOSITORY / "models/1")
        for job in workload.first_jobs(self.site.clock.slot() + 1):
            changes.create_job(self.site, job.copy)
        sql.write_text(workload.SQL)
        cluster.insist("job", "create", sql)
        self.site.clock.jump(1)
        cluster.wait_until_ready()

    def revoked_token(self):
        token = self.cluster.insist("token", "create", "leaver", "--role", "reader").strip()
        self.cluster.insist("token", "revoke", "leaver")
        asker = engineer.Engineer(self.site)

        def is_refused():
            return all(asker.call(front, "/api/jobs", token=token).status == 401 for front in asker.fronts)

        self.cluster.wait_until("a revoked token is refused", is_refused)
        return token

    def start_clients(self):
        seed, unwanted = self.schedule.seed, workload.late_job(self.site.clock.slot() + 1000)
        parts = [(crowd.play, self.progress, f"{seed} {n}", self.rate / self.crowds) for n in range(self.crowds)]
        parts += [(engineer.work, seed, self.revoked_token(), json.dumps(unwanted).encode()), (auditor.watch,)]
        if any(episode.rush for episode in self.schedule.episodes):
            parts.append((rush.play, self.rush, seed))
        for part, *arguments in parts:
            client = self.processes.Process(target=part, args=(self.site, self.stopping, *arguments))
            client.start()
            self.clients.append(client)

    def stop_clients(self):
        self.stopping.set()
        self.cluster.wait_until("the clients stop", lambda: not any(client.is_alive() for client in self.clients))
        assert not any(client.exitcode for client in self.clients), "a client of the harness failed"

    def suffer(self, episode):
        faults = [Fault(self.cluster, *chosen) for chosen in choose_victims(self.cluster, episode.blows, self.chance)]
        with self.strained(episode), ThreadPoolExecutor(1) as operator:
            change = episode.change and operator.submit(changes.BY_NAME[episode.change], self.cluster)
            for fault in faults:
                fault.strike(self.chance)
                self.hold(episode.gap_s)
            self.hold(episode.hold_s / 2)
            self.site.clock.jump(episode.hours)
            tried = self.progress.tried.value
            self.hold(episode.hold_s / 2)
            self.cluster.wait_until("phones try", lambda: self.progress.tried.value > tried)
            for fault in self.chance.sample(faults, len(faults)):
                fault.undo()
                self.hold(episode.gap_s)
            if change:
                self.cluster.wait_until(f"the change `{episode.change}` is made", change.done)
                change.result()
                self.site.record("changed", change=episode.change)
        self.recover()

    @contextlib.contextmanager
    def strained(self, episode):
        with (
            Lateness(self.cluster, episode.late) if episode.late else contextlib.nullcontext(),
            self.rushed(episode) if episode.rush else contextlib.nullcontext(),
        ):
            yield

    @contextlib.contextmanager
    def rushed(self, episode):
        """A group may count as fast as Python sends, so its batches are delayed to fill the queue."""
        machines, delays = self.cluster.machines.values(), self.cluster.network.delays
        fronts, replicas = ([m.name for m in machines if m.role == role] for role in ["front", "aggregator"])
        before, shed, served = dict(delays), self.rush.shed.value, self.rush.served.value
        if not episode.late or episode.rush == "delayed":
            delays.update({link: delays.get(link, 0) + rush.DELAY_S for link in itertools.product(fronts, replicas)})
        # A wave's new uploads must all be sealed in one slot, however long that takes.
        self.site.clock.set(self.site.clock.now() + 1, speed=0)
        self.rush.wanted.set()
        self.cluster.wait_until("a front sheds a new upload", lambda: self.rush.shed.value > shed)
        self.cluster.wait_until("a wave is saved in part and shed in part", lambda: self.rush.served.value > served)
        if episode.late:
            # A late node must stand out from the others when the blows fall.
            delays.clear()
            delays.update(before)
        self.cluster.wait_until("the next wave waits for its answers", partial(self.rush.waiting.wait, 1))
        self.site.clock.jump(0)
        yield
        self.rush.wanted.clear()
        delays.clear()
        delays.update(before)

    def hold(self, seconds):
        end = time.monotonic() + seconds
        self.cluster.wait_until("time passes", lambda: time.monotonic() >= end)

    def recover(self):
        self.cluster.wait_until_ready()
        self.progress.streak.value = 0
        self.cluster.wait_until("uploads get receipts", lambda: self.progress.streak.value >= STREAK)
        # A node that was cut off may have called itself ready before it learned what it had missed.
        self.cluster.wait_until_ready()
        self.site.record("recovered", slot=self.site.clock.slot())

    def collect(self, once_released=lambda: None):
        """Lets the last windows end. Then reads every release and the whole log from every front."""
        now, first = self.site.clock.slot(), self.schedule.start_hour + 1
        last = now + 1 + (first - now - 1) % 24
        self.site.clock.set((last + 1) * 3600 + 600)
        asker, wait_until = engineer.Engineer(self.site), self.cluster.wait_until
        has_waited = False
        for front in asker.fronts:
            wait_until("the jobs are listed", lambda front=front: asker.learn_schedule(front))
            for release in asker.releases(ending_by=last):
                for form in ["raw", "report"]:
                    ask = partial(asker.ask, front, release, form)
                    try:
                        if not has_waited or ask() or release in asker.settled:
                            wait_until(f"the release {release}", ask)
                    except Stuck:
                        # If no front has had it, the judge decides whether lost disks excuse that.
                        if release in asker.settled:
                            raise
                        has_waited = True
        once_released()
        self.site.clock.set(self.site.clock.now() + 1, speed=0)
        for front in asker.fronts:
            reader = auditor.Auditor(self.site, front)
            wait_until("the log is read", reader.read_log)
            wait_until("its blobs are read", reader.read_blobs)
        self.site.record("finished", last=last)

    def search(self):
        """Looks for what phones counted, and for accounts' names, in all that the servers wrote or sent each other."""
        machines, secret = self.cluster.machines.values(), self.cluster.network.secret
        wanted = [secret, secret.hex().encode(), str(list(secret))[1:-1].encode(), accounts.PREFIX.encode()]
        files = [path for machine in machines for path in machine.folder.rglob("*") if path.is_file()]
        found = [str(path) for path in files if any(map(path.read_bytes().__contains__, wanted))]
        found += ["a link between servers"] * self.cluster.network.sightings
        self.site.record("tapped", unproved=sorted(self.cluster.network.unproved))
        self.site.record("searched", secret=secret, files=len(files), carried=self.cluster.network.carried, found=found)
