"""What goes wrong in a run: a fixed tour of every kind of harm to every role, or a schedule drawn from a seed."""

import random
from collections import namedtuple

# A blow is "ACTION VICTIM". Blows fall in order, `gap_s` apart. They are held together for `hold_s`, and the clock
# jumps `hours` in the middle, so that slots close and releases fall due. `change` is begun just before the first.
# All the while, the leaders may be made `late` in some way, and there may be a `rush` on the fronts.
Episode = namedtuple("Episode", "blows hold_s hours gap_s change late rush", defaults=(1, 1, 0, None, None, False))
Schedule = namedtuple("Schedule", "seed shape start_hour episodes")

PROCESS_ACTIONS = ["kill", "stop", "pause", "cut", "mute"]
DISK_ACTIONS = ["empty", "old", "flip"]
REPLICATED = ["aggregator", "ledger"]
OTHERS = ["witness", "front", "relay", "issuer"]


def every_role(action):
    return [f"{action} {role}-leader" for role in REPLICATED] + [f"{action} {role}" for role in OTHERS]


TOUR = Schedule(
    seed=0,
    # Two groups, so that the drain can take one out of the day at once.
    shape={"groups": 2, "replicas": 3, "fronts": 2, "tokens": "on", "relay": "on"},
    start_hour=14,
    episodes=[
        Episode(["kill aggregator-leader", "pause witness"], hours=0, change="job"),
        Episode(["cut aggregator-leader", "cut ledger-leader"], hold_s=4),
        Episode(every_role("pause"), hold_s=2),
        Episode(every_role("old"), gap_s=0.2),
        Episode(["kill everything"]),
        Episode(["mute aggregator-leader", *every_role("cut")[2:]], hold_s=2),
        Episode(["kill aggregator-leader", "stop ledger-leader"], change="add_lighter"),
        Episode(every_role("empty"), gap_s=0.2),
        Episode(["pause aggregator-leader", "kill front"], hold_s=4, change="drain"),
        Episode(["flip aggregator", "kill everything"], change="retire"),
    ],
)


def drawn(seed, length=12):
    """Every fourth seed also loses more than a minority of disks, once. Every odd one also weighs its groups anew."""
    chance = random.Random(seed)
    shape = {"groups": chance.choice([1, 1, 2]), "replicas": chance.choice([3, 3, 5]), "fronts": chance.choice([1, 2])}
    shape |= {option: chance.choice(["on", "on", "on", "off"]) for option in ["tokens", "relay"]}
    changes = ["job", "retire", *chance.choice([["add"], ["add", "drain"], ["upgrade"]])]
    changes = dict(zip(sorted(chance.sample(range(length), len(changes))), changes, strict=True))
    if seed % 2:
        changes[next(number for number in range(length // 2, length) if number not in changes)] = "weigh"
    episodes = [episode(chance, shape)._replace(change=changes.get(number)) for number in range(length)]
    if seed % 4 == 0:
        disaster = f"{chance.choice(['empty', 'old'])} {chance.choice(['group', 'group', 'ledgers'])}"
        episodes.insert(chance.randrange(2, length), Episode([disaster], hours=chance.randrange(2)))
    start_hour = chance.randrange(6, 22)
    if shape["tokens"] == "on":
        # New groups serve only from the day after tomorrow, and must meet faults too.
        episodes += [episode(chance, shape)._replace(hours=hours) for hours in (24, 24, 1)]
    return Schedule(seed, shape, start_hour, episodes)


def episode(chance, shape):
    """Any number of processes may suffer, but only a minority of each role's disks."""
    disks_left = dict.fromkeys(REPLICATED + OTHERS, 1) | {"aggregator": shape["replicas"] // 2}
    blows = []
    for role in chance.choices(REPLICATED + OTHERS, weights=[8, 4, 3, 2, 1, 1], k=chance.randint(1, 4)):
        action = chance.choice(
            PROCESS_ACTIONS + DISK_ACTIONS[: 3 if role in REPLICATED else 2] * min(1, disks_left[role])
        )
        disks_left[role] -= action in DISK_ACTIONS
        blows.append(f"{action} {role}" + "-leader" * (role in REPLICATED and chance.random() < 0.5))
    if chance.random() < 0.2:
        blows.append("kill everything")
    return Episode(blows, chance.choice([0.2, 1, 2.9, 4.5]), chance.choice([0, 1, 1, 2]), chance.choice([0, 0.3, 1.5]))
