"""Registrable domains, and their keys (section 6)."""

import re

DIGITS = "\0-.0123456789abcdefghijklmnopqrstuvwxyz"
# A real app ships the whole Public Suffix List. Any last label is a suffix too.
SUFFIXES = {"co.uk", "com.br", "web.app"}


def registrable(link):
    authority = re.split(r"[/\\?#]", re.sub(r"^[A-Za-z]*://", "", link))[0]
    labels = authority.rpartition("@")[2].partition(":")[0].rstrip(".").split(".")
    kept = 3 if ".".join(labels[-2:]).lower() in SUFFIXES else 2
    domain = ".".join(labels[-kept:])
    is_sound = re.fullmatch(r"([a-z0-9][a-z0-9-]*\.)+[a-z][a-z0-9-]*", domain, re.IGNORECASE | re.ASCII)
    return domain.lower() if is_sound and len(labels) >= kept and len(domain) <= 48 else None


def key(link):
    if (domain := registrable(link)) is None:
        return None
    digits, number = [DIGITS.index(character) for character in domain.ljust(48, "\0")], 0
    for first in range(0, 48, 12):
        number = number << 64 | sum(digit * 39 ** (11 - at) for at, digit in enumerate(digits[first : first + 12]))
    return number
