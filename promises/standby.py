"""An issuer and its standby. Devices of the same accounts ask both, while either fails beside a keeper."""

import random
import signal
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import changes
import nodes
import play
from nodes import Machine

# It takes over after 3 s of silence, and a request that was under way takes 3 s to fail.
TAKEOVER_S = 15


def one_fails(s: changes.Play, chance: random.Random, how: str, victim: Machine, other: Machine) -> None:
    keeper, first = chance.choice(s.all("witness")), s.new_phone()
    harms: dict[str, Callable[[], object]] = {
        "down": lambda: s.kill(victim),
        "frozen": lambda: victim.signal(signal.SIGSTOP),
        "cut off": lambda: s.isolate([victim]),
        "cut off from the keepers": lambda: s.isolate([victim], s.all("witness")),
        "on a hung disk": lambda: s.disk([victim], "hang"),
    }
    s.expect("recovers-unaided", "an account is saved", lambda: s.check_in(first) == "saved")
    harms[how]()
    s.kill(keeper)
    chance.choice([keeper.old_disk, keeper.empty_disk])()
    if chance.random() < 0.5:
        s.start(keeper)
    when = f"while {victim.name} is {how}"
    s.expect("standby-takes-over", f"{other.name} signs {when}", partial(play.gets_a_token, s, None, other), TAKEOVER_S)
    s.expect(
        "one-token-an-account", "a second device gets none", lambda: not play.gets_a_token(s, first.account, other)
    )
    play.mend(s, [victim])
    s.start(*[machine for machine in (victim, keeper) if not machine.process])
    s.expect("standby-takes-over", f"{victim.name} signs again", partial(play.gets_a_token, s, None, victim), 30)


def standby(s: changes.Play) -> None:
    both, accounts, stopping = s.all("issuer"), [s.new_phone().account], threading.Event()
    # The devices draw from the run's generator, so the faults have one of their own.
    chance = random.Random(s.schedule.seed)

    def devices() -> None:
        while not stopping.wait(0.2):
            accounts.extend([s.new_phone().account] * (s.chance.random() < 0.4))
            play.gets_a_token(s, s.chance.choice(accounts[-s.chance.choice([1, 3, 300]) :]), s.chance.choice(both))

    play.use_small_chunks(s)
    nodes.stop_marks(s, both + s.all("witness"))
    s.clock.set(s.clock.now(), speed=100)
    with ThreadPoolExecutor(6) as pool:
        asking = [pool.submit(devices) for _ in range(6)]
        try:
            for how in chance.sample(["down", "frozen", "cut off", "cut off from the keepers", "on a hung disk"], 5):
                # The last to start holds the register.
                holder, other = chance.sample(both, 2)
                s.kill(holder)
                chance.choice([holder.old_disk, holder.empty_disk])()
                s.start(holder)
                s.well(f"after {holder.name} has lost its disk")
                one_fails(s, chance, how, holder, other)
        finally:
            stopping.set()
    for it in asking:
        it.result()
    s.clock.set(s.clock.now())
    s.well("at the end")
    s.status("at the end")


SCENARIOS = {f"standby-{seed}": (standby, {"start_hour": seed * 5 % 23, "standby": True}) for seed in range(1, 49)}
