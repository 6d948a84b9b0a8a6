"""Verifying an offer and all that it names (section 4, steps 6 to 10)."""

from collections import namedtuple
from contextlib import suppress
from functools import lru_cache

from . import attestation, counting, endorsements, jobs, merkle, postcard, questions, tokens
from .messages import KEY_TERMS, NAMES, PROVEN_ENTRY, TRUST, days_touched, decode_entry, entry_id, sha256, vacated_by
from .refusal import Refusal, require

Verified = namedtuple("Verified", "id offer slot key_id key jobs lists")


class Shelf:
    """The entries that a phone has proven, and the lists that it has fetched."""

    def __init__(self, trust, endorsers):
        self.trust, self.entries, self.blobs, self.good_jobs = trust, {}, {}, set()
        self.endorsers, self.indexes, self.genuine = endorsers, {}, set()

    def verify(self, view, checkpoint, front, pick_key):
        slot, offer_id = checkpoint.time // 3600, entry_id(view.offer.entry)
        self.prove(offer_id, view.offer, checkpoint)
        offer = self.read(offer_id, "offer")
        require(slot in offer.slots, "out-of-date")
        require(offer.keys, "bad-offer", "no key")
        key_id = pick_key(offer)

        at_hand = {entry_id(proven.entry): proven for proven in view.entries}
        is_vacant = vacated_by(key_id) is not None
        named = [*[key_id] * (not is_vacant), *offer.builds, *offer.endorsements, *offer.jobs, *offer.models]
        for wanted in named:
            self.obtain(wanted, at_hand, checkpoint, front)
        in_order = all(self.indexes[wanted] < view.offer.index for wanted in named)
        require(in_order, "bad-offer", "it names a later entry")
        key = None if is_vacant else self.read(key_id, "key")
        if key:
            self.obtain(key.chip, at_hand, checkpoint, front)
        builds = [self.read(build, "build") for build in offer.builds]
        for model in offer.models:
            self.read(model, "model")
        its_jobs = [self.job(job) for job in offer.jobs]
        listed = [d.domain.value for job in its_jobs for d in job.dimensions if d.domain.kind == "listed"]
        lists = {domain.blob: self.names(domain, front) for domain in listed}
        with suppress(Refusal):
            self.obtain_attachments([job.question for job in its_jobs], at_hand, checkpoint, front)

        if key:
            require(self.indexes[key.chip] < self.indexes[key_id], "bad-key", "its chip is logged later")
            check_key(key, self.read(key.chip, "chip", "bad-key"), self.trust)
        size = sum(len(self.entries[entry]) for entry in named) + sum(len(self.blobs[blob]) for blob in lists)
        require(size <= 32 << 20 and counting.record_length(its_jobs) <= 16_384, "bad-offer", "too large")
        check_offer(offer, key and key.terms, builds)
        its_endorsements = [self.endorsement(each) for each in offer.endorsements]
        require(not key or endorsements.vouch_for(key, its_endorsements, self.endorsers), "unendorsed")
        return Verified(offer_id, offer, slot, key_id, key and key.terms, its_jobs, lists)

    def obtain(self, wanted, at_hand, checkpoint, front):
        if wanted not in self.entries:
            path = f"/v1/entry/{wanted.hex()}/{checkpoint.size}"
            self.prove(wanted, at_hand.get(wanted) or fetch(front, path, PROVEN_ENTRY), checkpoint)

    def obtain_attachments(self, texts, at_hand, checkpoint, front) -> None:
        """Section 11."""
        queue, seen = [wanted for text in texts for wanted in questions.attachments(text)], set()
        for wanted in queue:
            if wanted not in seen and len(seen) < 512:
                seen.add(wanted)
                self.obtain(wanted, at_hand, checkpoint, front)
                with suppress(Refusal):
                    queue.extend(questions.attachments(self.read(wanted, "job").question))

    def prove(self, wanted, proven, checkpoint):
        require(len(proven.entry) <= 65_535, "malformed", "too long an entry")
        is_it = entry_id(proven.entry) == wanted
        require(is_it and merkle.is_included(wanted, proven.index, proven.proof, checkpoint), "not-logged")
        self.entries[wanted], self.indexes[wanted] = proven.entry, proven.index

    def read(self, wanted, kind, code="bad-offer"):
        try:
            entry = decode_entry(self.entries[wanted])
        except postcard.Malformed as error:
            raise Refusal(code, f"a malformed {kind}") from error
        require(entry.kind == kind, code, f"not a {kind}")
        return entry.value

    def job(self, wanted):
        job = self.read(wanted, "job")
        if wanted not in self.good_jobs:
            jobs.check(job, self.trust)
            self.good_jobs.add(wanted)
        return job

    def endorsement(self, wanted):
        endorsement = self.read(wanted, "endorsement")
        if wanted not in self.genuine:
            require(endorsements.is_genuine(endorsement, self.trust), "bad-endorsement")
            self.genuine.add(wanted)
        return endorsement

    def blob(self, digest, front):
        if digest not in self.blobs:
            blob = fetch(front, f"/v1/blobs/{digest.hex()}")
            require(sha256(blob) == digest, "not-logged", "a swapped blob")
            self.blobs[digest] = blob
        return self.blobs[digest]

    def names(self, domain, front):
        blob = self.blob(domain.blob, front)
        require(len(blob) == domain.bytes, "bad-job", "not the length that the job gives")
        return checked_names(blob, domain.count)


@lru_cache
def checked_names(blob, count):
    try:
        names = postcard.decode(NAMES, blob)
    except postcard.Malformed as error:
        raise Refusal("bad-job", "not a list of names") from error
    require(len(names) == len(set(names)) == count, "bad-job", "not the list that the job describes")
    return names


def fetch(front, path, codec=None):
    body = front.get(path)
    require(body is not None, "unreachable", path)
    try:
        return postcard.decode(codec, body) if codec else body
    except postcard.Malformed as error:
        raise Refusal("malformed", path) from error


def check_key(key, certificate, trust):
    digest = sha256(b"tally upload key v1\n" + KEY_TERMS.write(key.terms))
    build = attestation.measurement(certificate, key.report, trust.vendor, sha256(TRUST.write(trust)), digest)
    require(build in key.terms.readers and days_touched(key.terms.slots) == 1, "bad-key", "its terms")


def check_offer(offer, key, builds):
    """`key` is None for a vacant place."""
    require(days_touched(offer.slots) == 1, "bad-offer", "its slots")
    require(not key or offer.slots[0] in key.slots and offer.slots[-1] in key.slots, "bad-offer", "its slots")
    named = [*offer.builds, *offer.endorsements, *offer.keys, *offer.jobs, *offer.models]
    require(jobs.distinct(named), "bad-offer", "an id is repeated")
    require(len(offer.issuers) <= 3 and all(map(tokens.is_modulus, offer.issuers)), "bad-offer", "its issuers")
    require(not key or key.readers <= {build.measurement for build in builds}, "unlogged-build")
