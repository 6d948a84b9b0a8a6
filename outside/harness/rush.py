"""More uploads at once than a front will hold, over connections that last.

Python cannot seal so many, so nearly all are copies of uploads that were saved. A few are new, and each of those is
sent only once, so that what became of it can be held against the one answer that it got.
"""

import contextlib
import random
import time
from collections import Counter, deque, namedtuple

from phone import oblivious
from phone.endorsements import read_endorsers
from phone.offers import Shelf
from phone.refusal import Refusal

from . import attacks, multiplexed, routes
from .multiplexed import STREAMS, Multiplexed
from .owner import OwnedPhone

# A front holds 16,384 uploads for a group.
CONNECTIONS = 80
NEW_IN_A_WAVE = 24
ENCAPSULATED = 0.15
# Longer than a wave takes to send, and shorter than a front waits for a group.
DELAY_S = 1
# The first byte of the receipt `saved`. The judge checks the rest.
SAVED = b"\0"
BARE = multiplexed.post("/v1/upload", "application/octet-stream")
WRAPPED = multiplexed.post(oblivious.PATH, oblivious.CONTENT_TYPE)

Request = namedtuple("Request", "upload key slot headers body attempt")


class Signals:
    """Between the harness and the rush's process."""

    def __init__(self, processes):
        self.wanted = processes.Event()
        # Set while a whole wave has been sent, and is not yet answered.
        self.waiting = processes.Event()
        # New uploads that were refused as `overloaded`.
        self.shed = processes.Value("q", 0)
        # Waves of which some uploads were refused as `overloaded`, and others were saved.
        self.served = processes.Value("q", 0)


def play(site, stopping, signals, seed):
    rush = Rush(site, signals, random.Random(f"{seed} rush"))
    while not stopping.is_set():
        rush.forget_the_old()
        if len(rush.new) < (NEW_IN_A_WAVE if signals.wanted.is_set() else 3 * NEW_IN_A_WAVE) or not rush.saved:
            rush.seal_another()
        elif signals.wanted.wait(0.05):
            rush.wave(rush.chance.choice(site.addresses("fronts")))


class Rush:
    def __init__(self, site, signals, chance):
        self.site, self.signals, self.chance = site, signals, chance
        self.context, self.connections = multiplexed.tls(site.deployment / "public/ca.pem"), {}
        self.phone = OwnedPhone(site, site.trust(), Shelf(site.trust(), read_endorsers(site.endorsers())), chance)
        self.new, self.saved = deque(), deque(maxlen=32)

    def new_route(self):
        return routes.Route(self.site, self.chance.choice(self.site.addresses("fronts")), self.chance)

    def forget_the_old(self):
        """An upload whose slot has closed could not count, however it was refused."""
        while self.new and self.new[0].slot < self.site.clock.slot():
            self.new.popleft()

    def seal_another(self):
        """One in four is sent at once, to be copied later."""
        try:
            phone, verified, token = attacks.fresh_token(self.phone, self.new_route)
        except Refusal:
            return time.sleep(0.05)
        upload, gateway = phone.seal(verified, phone.count(verified), token, "rushed"), verified.offer.gateway
        key = verified.key_id
        # A post is slow during a rush, so then one in each slot must do.
        has_enough = self.signals.wanted.is_set() and self.saved and self.saved[-1].slot == upload.slot
        if has_enough or self.chance.random() < 0.75:
            return self.new.append(self.request(upload, key, self.chance.random() < 0.5 and gateway))
        with self.new_route() as route:
            if upload.receipts.get(route.post(upload.body)) == "saved":
                self.saved.append(self.request(upload, key, self.chance.random() < ENCAPSULATED and gateway))

    def request(self, upload, key, gateway):
        name = routes.name_of(upload.body)
        if not gateway:
            return Request(name, key, upload.slot, BARE, upload.body, None)
        attempt = oblivious.Encapsulation(gateway, oblivious.inner_request(upload.body))
        return Request(name, key, upload.slot, WRAPPED, attempt.request, attempt)

    def wave(self, front):
        new = [self.new.pop() for _ in range(NEW_IN_A_WAVE)]
        # A wave fills the queue of only one group, so all its copies are for one key.
        copied = [request for request in self.saved if request.key == self.saved[-1].key]
        requests = self.chance.choices(copied, k=CONNECTIONS * STREAMS)
        # Most of the new ones come late, when the front is fullest.
        places = range(len(requests) // 2, len(requests))
        for place, request in zip(self.chance.sample(places, len(new)), new, strict=True):
            requests[place] = request
        began, unanswered, answers = time.monotonic(), Counter(requests), Counter()
        with contextlib.suppress(OSError):
            for request, body in self.exchange(front, requests):
                unanswered[request] -= 1
                answers[request, *routes.read_answer(request.attempt, body)] += 1
        answers.update({(request, 0, b""): times for request, times in (+unanswered).items()})
        for (request, status, body), times in answers.items():
            facts = dict(began=began, by=front, encapsulated=bool(request.attempt), times=times)
            routes.record_sent(self.site, request.upload, status, body, **facts)
            self.signals.shed.value += request in new and routes.code_of(status, body) == "overloaded"
        has_saved = any(status == 200 and body.startswith(SAVED) for _, status, body in answers)
        has_shed = any(routes.code_of(status, body) == "overloaded" for _, status, body in answers)
        self.signals.served.value += has_saved and has_shed

    def exchange(self, front, requests):
        connections = self.connections.setdefault(front, [])
        try:
            while len(connections) < CONNECTIONS:
                connections.append(Multiplexed(front, self.context))
            for number, connection in enumerate(connections):
                connection.send(requests[number * STREAMS : (number + 1) * STREAMS])
            self.signals.waiting.set()
            for connection in connections:
                yield from connection.answers()
        except OSError:
            for connection in self.connections.pop(front):
                connection.close()
            raise
        finally:
            self.signals.waiting.clear()
