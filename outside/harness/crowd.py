"""One process of phones, a few of them dishonest."""

import contextlib
import random
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

from phone.endorsements import read_endorsers
from phone.offers import Shelf
from phone.refusal import Refusal

from . import attacks
from .owner import OwnedPhone
from .routes import Route

THREADS = 16
ATTACKS = 0.15
MOST_WAITING = 40
DONE_FOR_TODAY = ("saved", "closed", "refused", "day-used", "no-group")


class Progress:
    """What the phones of all processes tell the harness, so that it can wait for them."""

    def __init__(self, processes):
        self.tried = processes.Value("q", 0)
        # New uploads that have got a receipt since one did not.
        self.streak = processes.Value("q", 0)


def play(site, stopping, progress, seed, rate):
    with ThreadPoolExecutor(THREADS) as pool:
        shelf, pause_s = Shelf(site.trust(), read_endorsers(site.endorsers())), THREADS / rate
        streets = [Street(site, progress, shelf, random.Random(f"{seed} {number}")) for number in range(THREADS)]
        list(pool.map(lambda street: street.live(stopping, pause_s), streets))


class Street:
    """Phones that take turns. Each comes back on later days, with its checkpoint and the tokens that it fetched."""

    def __init__(self, site, progress, shelf, chance):
        self.site, self.progress, self.shelf, self.chance = site, progress, shelf, chance
        self.waiting, self.done, self.saved = deque(), deque(), []
        self.fronts, self.relays = site.addresses("fronts"), site.addresses("relays")
        self.attacks = attacks.ALWAYS + (attacks.WITH_TOKENS if site.addresses("issuer") else [])

    def live(self, stopping, pause_s):
        while not stopping.is_set():
            next_turn = time.monotonic() + self.chance.expovariate(1 / pause_s)
            if self.saved and self.chance.random() < ATTACKS:
                self.attack()
            else:
                self.check_in(self.next_phone())
            time.sleep(max(0, next_turn - time.monotonic()))

    def new_route(self, is_relayed=False):
        """A relay also forwards the bare uploads of phones that take it for a front."""
        return Route(self.site, self.chance.choice(self.relays + self.fronts * (not is_relayed)), self.chance)

    def next_phone(self):
        if self.waiting and (self.chance.random() < 0.5 or len(self.waiting) > MOST_WAITING):
            return self.waiting.popleft()
        if self.done and self.done[0].last_day < self.site.clock.slot() // 24 and self.chance.random() < 0.7:
            return self.done.popleft()
        return OwnedPhone(self.site, self.shelf.trust, self.shelf, self.chance)

    def check_in(self, phone):
        is_retry = bool(phone.pending)
        with self.new_route(phone.is_relayed) as route:
            outcome = phone.wake(route)
        (self.done if outcome in DONE_FOR_TODAY else self.waiting).append(phone)
        if outcome == "saved":
            phone.saved = phone.sealed
            self.saved.append(phone)
        with self.progress.streak.get_lock():
            self.progress.tried.value += 1
            if not is_retry and outcome != "no-group":
                self.progress.streak.value = self.progress.streak.value + 1 if route.was_answered else 0

    def attack(self):
        # As often a recent phone as any, so that both open and closed slots are attacked.
        phone = self.chance.choice(self.chance.choice([self.saved, self.saved[-20:]]))
        with contextlib.suppress(Refusal):
            self.chance.choice(self.attacks)(phone, self.new_route)
