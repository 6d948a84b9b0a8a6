"""Doing an episode's harm, and undoing it."""

import signal
import time

from .schedules import DISK_ACTIONS


def choose_victims(cluster, blows, chance):
    """For each blow, its action and its machines. All aggregators are of one group, and none is struck twice."""
    unharmed, leaders = list(cluster.machines.values()), cluster.leaders()
    group = chance.choice(sorted({machine.group for machine in unharmed if machine.role == "aggregator"}))
    if any(blow.split()[1] in ("aggregator-leader", "group") for blow in blows):
        # Only that triple has fresh batches to lose.
        (group,) = (machine.group for machine in unharmed if machine.role == "aggregator" and machine.name in leaders)
    for action, victim in map(str.split, blows):
        role = {"group": "aggregator", "ledgers": "ledger"}.get(victim, victim.split("-")[0])
        machines = [machine for machine in unharmed if machine.role == role and machine.group in (None, group)]
        if victim == "everything":
            machines = unharmed
        elif victim not in ("group", "ledgers"):
            machines = [m for m in machines if not (m.name in leaders and victim.endswith("-follower"))]
            leading = [machine for machine in machines if machine.name in leaders and victim.endswith("-leader")]
            machines = leading[:1] or chance.sample(machines, min(1, len(machines)))
        unharmed = [machine for machine in unharmed if machine not in machines]
        yield action, victim, machines


class Fault:
    def __init__(self, cluster, action, victim, machines):
        self.cluster, self.action, self.victim, self.machines = cluster, action, victim, machines
        self.began = self.clock = None

    def strike(self, chance):
        self.began = time.monotonic()
        if self.action in ["pause", "kill", *DISK_ACTIONS]:
            # All are frozen before any dies, so that none sees another go.
            for machine in self.machines:
                machine.signal(signal.SIGSTOP)
        for machine in self.machines:
            if self.action in ("cut", "mute"):
                self.cluster.network.cut(machine.name, one_way=self.action == "mute")
            elif self.action == "stop":
                machine.stop()
            elif self.action != "pause":
                machine.kill()
            if self.action == "empty":
                machine.empty_disk()
            elif self.action == "old":
                machine.old_disk()
            elif self.action == "flip":
                machine.flip_a_bit(chance)
        self.clock = self.cluster.site.clock.now()

    def undo(self):
        for machine in self.machines:
            self.cluster.network.heal(machine.name)
            if machine.process:
                machine.signal(signal.SIGCONT)
            else:
                machine.start()
            self.cluster.site.record(
                "fault",
                began=self.began,
                clock=self.clock,
                action=self.action,
                victim=self.victim,
                machine=machine.name,
                role=machine.role,
                group=machine.group,
                held=self.cluster.network.held.pop(machine.name, 0),
            )
