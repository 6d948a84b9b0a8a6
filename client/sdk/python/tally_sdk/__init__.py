"""Tally's client library. `tally sdk generate python` adds typed calls for your schema."""

from .bindings import *  # noqa: F403
from .connection import https as https
from .connection import issuer as issuer
from .connection import read_deployment as read_deployment
