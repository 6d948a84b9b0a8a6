"""A phone in someone's hands: it is warned, fetches tokens and checks in, and all that it does is recorded."""

import itertools
import os
from collections import namedtuple

from phone import counting, sealing
from phone.messages import sha256
from phone.phone import Phone
from phone.refusal import Refusal

from . import accounts, routes, workload

RELAYED = 0.4

Sealed = namedtuple("Sealed", "verified token upload")
NUMBERS, NOTES_RECORDED = itertools.count(), set()


def unique_number():
    """Unique among all of a run's processes, and below 2^40."""
    return os.getpid() % 2**18 << 22 | next(NUMBERS)


class OwnedPhone(Phone):
    def __init__(self, site, trust, shelf, chance):
        is_relayed = bool(site.addresses("relays")) and chance.random() < RELAYED
        columns = workload.columns(chance)
        super().__init__(trust, shelf.endorsers, columns, counting.NO_LIMITS, is_relayed, is_first_installation=True)
        self.site, self.chance, self.account = site, chance, f"{accounts.PREFIX}{unique_number()}"
        # Checking the same jobs for every phone would leave little time to send anything.
        self.shelf.good_jobs, self.shelf.blobs = shelf.good_jobs, shelf.blobs
        # Its last honest upload, and the last that was saved. Only a saved upload's token is known to be spent.
        self.sealed = self.saved = None
        self.names_domains = True

    def wake(self, route):
        """One attempt at today's check-in. Returns the receipt's meaning, or the refusal's code."""
        now = self.site.clock.now()
        try:
            if not self.pending:
                self.prepare(route, now)
            return self.check_in(route, now)
        except Refusal as refusal:
            self.site.record("refusal", phone=self.account, by=route.connection.address, **vars(refusal))
            return refusal.code

    def prepare(self, route, now):
        today = self.blindings.get(self.run_of(now // 86_400))
        if self.site.addresses("issuer") and not (today and today.token):
            self.fetch_tokens(route, routes.issuer(self.site, self.account), now)
        if not self.warnings:
            for warning in workload.warnings(self.chance):
                self.warn(warning | {"number": unique_number()})
        for _ in range(self.chance.choice([0, 0, 1, 3])):
            self.record("links_scanned", {}, now // 3600 - self.chance.randrange(72))

    def advance(self, front, now):
        view = super().advance(front, now)
        if self.note not in NOTES_RECORDED:
            self.site.record("note", note=self.note)
            NOTES_RECORDED.add(self.note)
        return view

    def count(self, verified):
        self.columns["serial"] = unique_number()
        return super().count(verified)

    def seal(self, verified, record, token, kind="honest"):
        upload = sealing.seal(self.digest, verified.id, verified.key, verified.slot, record + token)
        self.site.record(
            "sealed",
            upload=routes.name_of(upload.body),
            kind=kind,
            phone=self.account,
            has_limits=self.limits != counting.NO_LIMITS,
            serial=self.columns["serial"],
            checkpoint=self.checkpoint,
            offer=verified.id,
            key=verified.key_id,
            slot=verified.slot,
            record=record,
            warnings=[it.get("number") for it in self.warnings_to_count()] if kind == "honest" else [],
            token=sha256(token)[:16] if token else None,
            length=len(upload.body),
            receipts={receipt.hex(): meaning for receipt, meaning in upload.receipts.items()},
        )
        if kind == "honest":
            self.sealed = Sealed(verified, token, upload)
        return upload
