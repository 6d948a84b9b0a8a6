"""Judges a run against the promises, from its record alone. Importing this package registers every rule."""

from . import accidents, access, counting, ledger, loss, privacy, secrecy, segments, strains, tokens  # noqa: F401
