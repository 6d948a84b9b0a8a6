"""A phone that seals an upload as the run ends, and sends it only when its hour has been released."""

import contextlib
import random
import time

from phone.endorsements import read_endorsers
from phone.offers import Shelf
from phone.refusal import Refusal

from . import attacks
from .owner import OwnedPhone
from .routes import Route
from .site import Site

# Its key may be gone by then, so it does not wait for a receipt for ever.
TRIES, PAUSE_S = 50, 0.2


class Sleeper:
    def __init__(self, site: Site, seed: int) -> None:
        self.site, self.chance, self.body = site, random.Random(seed), b""

    def route(self) -> Route:
        return Route(self.site, self.chance.choice(self.site.addresses("fronts")), self.chance)

    def seal(self) -> bool:
        trust = self.site.trust()
        first = OwnedPhone(self.site, trust, Shelf(trust, read_endorsers(self.site.endorsers())), self.chance)
        with contextlib.suppress(Refusal):
            phone, verified, token = attacks.fresh_token(first, self.route)
            self.body = phone.seal(verified, phone.count(verified), token, "held-back").body
        return bool(self.body)

    def send(self) -> None:
        for _ in range(TRIES):
            with self.route() as route:
                if route.post(self.body):
                    return
            time.sleep(PAUSE_S)
