"""A check-in (section 4) and the fetching of tokens (section 8).

The state is in memory, so "store" is an assignment. A `front` has `get(path)` and `upload(body, gateway)`, which
encapsulates if it is given a key. An `issuer` is a function of a day and a request. Each returns the body of a 200, and
otherwise None.
"""

from . import checkpoints, counting, merkle, sealing, tokens
from .messages import TRUST, VIEW, sha256
from .offers import Shelf, fetch
from .refusal import Refusal, require

CLOCK_SKEW_S = 36 * 3600


class Phone:
    def __init__(self, trust, columns, limits, is_relayed=False):
        self.trust, self.columns, self.limits, self.is_relayed = trust, columns, limits, is_relayed
        self.digest = sha256(TRUST.write(trust))
        self.shelf = Shelf(trust)
        self.note = self.checkpoint = self.pending = self.gateway = None
        self.last_day = -1
        self.warnings, self.blindings = [], {}

    def warn(self, warning):
        self.warnings.append(self.columns | {"action": "none"} | warning)

    def check_in(self, front, now):
        """Returns the receipt's meaning, or raises a Refusal."""
        if self.pending:
            try:
                return self.send(front)
            except Refusal:
                pass
        view = self.advance(front)
        self.discard_expired()
        require(not self.pending, "unanswered")
        day = self.checkpoint.time // 86_400
        blinding = self.blindings.get(day)
        token = blinding and blinding.token

        def pick_key(offer):
            return tokens.picked_key(token if offer.issuers else None, offer.keys)

        verified = self.verify(view, front, now, pick_key)
        require(day > self.last_day, "day-used")
        if verified.offer.issuers:
            require(token, "no-token")
            require(blinding.modulus == verified.offer.issuers[0], "issuer-key-changed")
        if self.is_relayed:
            require(verified.offer.gateway and not sealing.has_low_order(verified.offer.gateway), "no-gateway")
            self.gateway = verified.offer.gateway
        self.pending = self.seal(verified, self.count(verified), token if verified.offer.issuers else b"")
        self.last_day, self.warnings = day, []
        self.blindings = {later: kept for later, kept in self.blindings.items() if later > day}
        return self.send(front)

    def refresh(self, front, now):
        return self.verify(self.advance(front), front, now, lambda offer: tokens.picked_key(None, offer.keys))

    def fetch_tokens(self, front, issuer, now):
        verified = self.refresh(front, now)
        self.blindings = {day: kept for day, kept in self.blindings.items() if day >= verified.slot // 24}
        for day, modulus in enumerate(verified.offer.issuers, verified.slot // 24):
            if day > self.last_day:
                if day not in self.blindings:
                    self.blindings[day] = tokens.Blinding(modulus, self.digest, day)
                require(self.blindings[day].modulus == modulus, "issuer-key-changed")
        for day, blinding in self.blindings.items():
            if not blinding.token:
                response = issuer(day, blinding.request)
                require(response is not None, "unissued")
                blinding.finish(response)

    def advance(self, front):
        """Steps 2 to 4."""
        old = self.checkpoint
        view = fetch(front, f"/v1/view/{old.size if old else 0}", VIEW)
        new = checkpoints.witnessed(view.checkpoint, self.trust)
        if old:
            require(new.size >= old.size, "older", "size")
            require(merkle.extends(new, old, view.consistency), "inconsistent")
            require(new.time >= old.time, "older", "time")
        self.note, self.checkpoint = view.checkpoint, new
        return view

    def verify(self, view, front, now, pick_key):
        """Steps 5 to 10."""
        require(now - self.checkpoint.time <= CLOCK_SKEW_S, "stale")
        require(self.checkpoint.time - now <= CLOCK_SKEW_S, "early")
        return self.shelf.verify(view, self.checkpoint, front, pick_key)

    def count(self, verified):
        answers = zip(verified.jobs, counting.answered(verified.jobs, verified.slot, self.limits), strict=True)
        cells = [
            counting.cells(job, self.columns, self.warnings, verified.lists) if yes else [] for job, yes in answers
        ]
        return counting.record(verified.jobs, cells)

    def seal(self, verified, record, token):
        return sealing.seal(self.digest, verified.id, verified.key.public, verified.slot, record + token)

    def send(self, front):
        receipt = front.upload(self.pending.body, self.gateway)
        require(receipt is not None, "unanswered")
        require(receipt in self.pending.receipts, "forged-receipt")
        upload, self.pending = self.pending, None
        return upload.receipts[receipt]

    def discard_expired(self):
        if self.pending and sealing.has_expired(self.pending, self.checkpoint.time):
            self.pending = None
