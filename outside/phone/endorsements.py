"""Endorsements (section 4, step 10)."""

from collections import namedtuple

from .checkpoints import is_signed
from .messages import BUILD, CHIP, ENDORSEMENT_TERMS, TRUST, sha256

Endorsers = namedtuple("Endorsers", "quorum keys")


def read_endorsers(document):
    """From the table in `endorsers.toml`."""
    return Endorsers(document["quorum"], {bytes.fromhex(key) for key in document["keys"].values()})


def is_genuine(endorsement, trust):
    terms = endorsement.terms
    message = b"tally endorsement v1\n" + sha256(TRUST.write(trust)) + ENDORSEMENT_TERMS.write(terms)
    return 0 <= terms.last_day - terms.first_day < 45 and is_signed(terms.endorser, endorsement.signature, message)


def is_endorsed(subject, day, endorsements, endorsers):
    """`endorsements` are genuine."""
    current = (each.terms for each in endorsements if each.terms.first_day <= day <= each.terms.last_day)
    signers = {terms.endorser for terms in current if subject in terms.subjects}
    return len(signers & endorsers.keys) >= max(endorsers.quorum, 1)


def subjects_of(key):
    """What must be endorsed before anything is sealed to the `key` entry."""
    return [(BUILD, reader) for reader in key.terms.readers] + [(CHIP, key.chip)]


def vouch_for(key, endorsements, endorsers):
    day = key.terms.slots.start // 24
    return all(is_endorsed(subject, day, endorsements, endorsers) for subject in subjects_of(key))
