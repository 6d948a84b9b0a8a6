"""Schedules from seed 1000 on, whose faults strike while leaders are late, fronts overloaded or weights changing."""

import random

from .schedules import DISK_ACTIONS, Episode, Schedule

FIRST_SEED = 1000

TOUR = Schedule(
    seed=FIRST_SEED,
    shape={"groups": 2, "replicas": 3, "fronts": 1, "tokens": "on", "relay": "on"},
    start_hour=21,
    episodes=[
        Episode(["empty aggregator-follower"], hours=0, late="lag", change="reweigh"),
        Episode(["kill aggregator-leader"], hours=24, late="stutter"),
        Episode(["cut aggregator-follower"], hours=24, rush="delayed"),
    ],
)


def drawn(seed):
    """The seeds take the three kinds in turn. Each kind has tokens on in every other seed."""
    if seed == FIRST_SEED:
        return TOUR
    chance = random.Random(seed)
    shape = {"groups": chance.choice([1, 2]), "replicas": chance.choice([3, 3, 5]), "fronts": chance.choice([1, 2])}
    shape |= {"tokens": "on" if seed % 2 else "off", "relay": chance.choice(["on", "on", "off"])}
    kind = [late_leaders, new_weights, rushes][(seed - FIRST_SEED - 1) % 3]
    shape, episodes = kind(chance, shape)
    return Schedule(seed, shape, chance.randrange(6, 22), episodes)


def late_leaders(chance, shape):
    ways = ["lag", "stutter", "lag", "stutter", "crawl"] * 2
    return shape, [episode(chance, shape)._replace(late=how) for how in ways]


def rushes(chance, shape):
    """With one group, so that its queue can fill, and a gateway, which sheds even if the group keeps up."""
    ways = [("delayed", late) for late in [None, "lag", "stutter"] * 2]
    ways += [("unaided", late) for late in ["lag", "stutter"] * 2]
    episodes = [episode(chance, shape)._replace(rush=rush, late=late) for rush, late in ways]
    return shape | {"groups": 1, "relay": "on"}, episodes


def new_weights(chance, shape):
    """Three weighings in five days. The ledger loses every disk after the first, and goes back to before the second."""
    faults = [episode(chance, shape, ["ledger-leader", "ledger", "witness"]) for _ in range(7)]
    half_days = [fault._replace(hours=chance.randint(12, 16)) for fault in faults]
    weighings = [episode(chance, shape, ["ledger-leader"])._replace(change="reweigh") for _ in range(3)]
    groups = chance.choice([2, 2, 3])
    half_days[3] = half_days[3]._replace(change="upgrade" if groups == 2 else None)
    # Disks are copied before every third episode.
    episodes = [weighings[0], Episode(["empty ledgers"], hours=chance.choice([0, 12])), half_days[0]]
    episodes += [half_days[1], weighings[1], Episode(["old ledgers"], hours=chance.choice([0, 12]))]
    episodes += [half_days[2], weighings[2], *half_days[3:]]
    return shape | {"groups": groups, "replicas": 3}, episodes


def episode(chance, shape, also=()):
    """Only a minority of a role's disks is harmed. No leader is paused, since a stutter would wake it."""
    victims = ["aggregator-follower"] * 3 + ["aggregator-leader"] * 2 + ["front", *also * 2]
    disks_left, blows = {"aggregator": shape["replicas"] // 2, "ledger": 1, "front": 1, "witness": 1}, []
    for victim in chance.sample(victims, chance.randint(1, 3)):
        role = victim.split("-")[0]
        actions = ["kill", "kill", "stop", "cut", "mute"] + ["pause"] * (victim != "aggregator-leader")
        action = chance.choice(actions + ["empty", "old"] * 2 * bool(disks_left[role]))
        disks_left[role] -= action in DISK_ACTIONS
        blows.append(f"{action} {victim}")
    if chance.random() < 0.15:
        blows.append("kill everything")
    return Episode(blows, chance.choice([0.2, 1, 2.9, 4.5]), chance.choice([0, 0, 1]), chance.choice([0, 0.3, 1.5]))
