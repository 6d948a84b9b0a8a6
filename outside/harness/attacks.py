"""What a dishonest phone tries. Each attack is given a phone whose upload was saved, and a way to draw a route."""

import threading
from collections.abc import Callable

from phone import counting, tokens
from phone.refusal import require

from . import routes, workload
from .owner import OwnedPhone


def send(new_route, body):
    with new_route() as route:
        route.post(body)


def refreshed(phone, new_route, token, place=0):
    """Today's offer, with the key that the token picks, or one so many places on."""

    def pick_key(offer):
        keys = list(offer.keys)
        lot = tokens.lot(token or bytes(34), offer.slots.start // 24)
        picked = keys.index(tokens.picked_key(lot, offer.keys))
        return keys[(picked + place) % len(keys)]

    with new_route() as route:
        now = phone.site.clock.now()
        verified = phone.verify(phone.advance(route, now), route, now, pick_key)
    require(verified.key, "no-group")
    return verified


def fresh_token(phone, new_route):
    """A new account's token for today, which is empty if none is needed, and the offer to spend it under."""
    other = type(phone)(phone.site, phone.trust, phone.shelf, phone.chance)
    # An attacker does not wait for the next run's token to fall due.
    other.due_day = lambda run, today: today
    with new_route() as route:
        other.fetch_tokens(route, routes.issuer(phone.site, other.account), phone.site.clock.now())
    day = other.checkpoint.time // 86_400
    token = other.blindings[other.run_of(day)].token if other.blindings else b""
    verified = refreshed(other, new_route, token)
    require(verified.slot // 24 == day, "no-token")
    return other, verified, token


def seal_and_send(phone, new_route, verified, token, kind):
    send(new_route, phone.seal(verified, phone.count(verified), token, kind).body)


def replay(phone, new_route):
    send(new_route, phone.saved.upload.body)


def held_back(phone: OwnedPhone, new_route: Callable[[], routes.Route]) -> None:
    """A good upload that first comes long after the hour which it names, as from a phone that was asleep."""
    other, verified, token = fresh_token(phone, new_route)
    slot = max(verified.slot - 4, verified.offer.slots.start)
    seal_and_send(other, new_route, verified._replace(slot=slot), token, "held-back")


def junk(phone, new_route):
    body, chance = phone.saved.upload.body, phone.chance
    at, next_slot = chance.randrange(len(body)), (phone.saved.upload.slot + 1).to_bytes(4, "little")
    flipped = body[:at] + bytes([body[at] ^ 1 << chance.randrange(8)]) + body[at + 1 :]
    relabelled = body[:65] + next_slot + body[69:]
    low_order = body[:1157] + bytes(32) + body[1189:]
    send(new_route, chance.choice([flipped, relabelled, low_order, body[:at], body + b"\0", chance.randbytes(at)]))


def unlogged_offer(phone, new_route):
    other, verified, token = fresh_token(phone, new_route)
    seal_and_send(other, new_route, verified._replace(id=phone.chance.randbytes(32)), token, "unlogged-offer")


def out_of_bounds(phone, new_route):
    """Random bits for every job but two: the census is answered truly, and `wide` is told the secret."""
    other, verified, token = fresh_token(phone, new_route)
    honest = other.count(verified)
    bits, at = int.from_bytes(honest, "little"), 0
    for job in verified.jobs:
        width = job.max_cohorts * sum(counting.widths(job))
        if job.name != "census":
            section = phone.chance.getrandbits(width)
            if job.name == "wide":
                # Shifted to lie on whole bytes of the record, where a search can find it.
                section = (int.from_bytes(workload.SECRET, "little") << 1 + -(at + 1) % 8 | 1) % 2**width
            bits = bits & ~(2**width - 1 << at) | section << at
        at += width
    send(new_route, other.seal(verified, bits.to_bytes(len(honest), "little"), token, "out-of-bounds").body)


def spent_token(phone, new_route):
    verified = refreshed(phone, new_route, phone.saved.token)
    day, first_day = verified.slot // 24, phone.saved.verified.slot // 24
    # On another day of its run, the token is as good as new.
    if day == first_day or phone.run_of(day) != phone.run_of(first_day):
        seal_and_send(phone, new_route, verified, phone.saved.token, "spent-token" if day == first_day else "bad-token")


def racing_token(phone, new_route):
    other, verified, token = fresh_token(phone, new_route)
    uploads = [other.seal(verified, other.count(verified), token, "racing-token") for _ in range(3)]
    racers = [threading.Thread(target=send, args=(new_route, upload.body)) for upload in uploads]
    for racer in racers:
        racer.start()
    for racer in racers:
        racer.join()


def bad_token(phone, new_route):
    other, verified, token = fresh_token(phone, new_route)
    at = phone.chance.randrange(len(token))
    forged = token[:at] + bytes([token[at] ^ 1]) + token[at + 1 :]
    next_runs = other.blindings[max(other.blindings)].token if len(other.blindings) > 1 else forged
    bad = phone.chance.choice([b"", bytes(len(token)), forged, next_runs])
    seal_and_send(other, new_route, refreshed(other, new_route, bad)._replace(slot=verified.slot), bad, "bad-token")


def wrong_key(phone, new_route):
    other, _, token = fresh_token(phone, new_route)
    verified = refreshed(other, new_route, token, place=1)
    if len(verified.offer.keys) > 1:
        seal_and_send(other, new_route, verified, token, "bad-token")


def second_token(phone, new_route):
    """Another device of the same account asks for a run that it has had, and the first asks again."""
    for day, first in list(phone.blindings.items())[:1]:
        second = tokens.Blinding(first.modulus, phone.digest, day)
        routes.issuer(phone.site, phone.account, "tablet")(day, second.request)
        routes.issuer(phone.site, phone.account)(day, first.request)


ALWAYS = [replay, replay, held_back, junk, unlogged_offer, out_of_bounds]
WITH_TOKENS = [spent_token, spent_token, racing_token, bad_token, wrong_key, second_token]
