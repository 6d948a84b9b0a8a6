"""A phone's ways to the servers. They record every upload and token request, and lose some answers."""

import json
import random
import time

from phone import oblivious
from phone.messages import sha256
from phone.postcard import Malformed

from .site import Answer, Site

LOST_ANSWERS = 0.05


def name_of(upload):
    return sha256(upload)[:16]


class Route:
    """One connection to a front or a relay."""

    def __init__(self, site, address, chance):
        self.site, self.connection, self.chance = site, site.connect(address), chance
        self.was_answered = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.connection.https.close()

    def get(self, path):
        status, body = self.connection.ask(path)
        return body if status == 200 else None

    def upload(self, upload, gateway):
        receipt = self.post(upload, gateway)
        return None if self.chance.random() < LOST_ANSWERS else receipt

    def post(self, upload, gateway=None):
        began = time.monotonic()
        status, body = self.encapsulated(upload, gateway) if gateway else self.connection.ask("/v1/upload", upload)
        self.was_answered = status == 200
        facts = dict(began=began, by=self.connection.address, encapsulated=bool(gateway), times=1)
        record_sent(self.site, name_of(upload), status, body, **facts)
        return body if status == 200 else None

    def encapsulated(self, upload, gateway):
        attempt = oblivious.Encapsulation(gateway, oblivious.inner_request(upload))
        status, body = self.connection.ask(oblivious.PATH, attempt.request, content_type=oblivious.CONTENT_TYPE)
        return opened(attempt, body) if status == 200 else (status, body)


def opened(attempt, body):
    try:
        return oblivious.inner_answer(attempt.open(body))
    except Malformed:
        # Recorded as a receipt, which the judge will find false.
        return 200, body


def read_answer(attempt, body):
    """The status and body of an answer whose headers were not read. `attempt` is None for a bare upload."""
    if body.startswith((b'{"title"', b'{"every_group"')):
        return json.loads(body)["status"], body
    return opened(attempt, body) if attempt else (200, body)


def code_of(status, body):
    return json.loads(body)["code"] if status != 200 and body.startswith(b"{") else None


def record_sent(site, name, status, body, **facts):
    receipt = body if status == 200 else None
    facts |= dict(code=code_of(status, body), clock=site.clock.now())
    site.record("sent", upload=name, status=status, receipt=receipt, **facts)


def issuer(site, account, device="phone"):
    """The issuer, as one of an account's devices calls it."""

    def ask(day, request):
        addresses = site.addresses("issuer")
        for address in random.sample(addresses, len(addresses)):
            status, body = ask_issuer(site, address, account, device, day, request)
            if status == 200:
                return body
        return None

    return ask


def ask_issuer(site: Site, address: str, account: str, device: str, day: int, request: bytes) -> Answer:
    began = time.monotonic()
    with site.connect(address) as connection:
        answer = connection.ask(
            f"/v1/tokens/{day}", request, f"{account}/{device}", "application/private-token-request"
        )
    facts = dict(began=began, account=account, day=day, request=name_of(request), response=name_of(answer.body))
    site.record("issue", status=answer.status, by=address, **facts)
    return answer
