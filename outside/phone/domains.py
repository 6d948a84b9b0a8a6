"""Registrable domains, and their keys (section 6)."""

import re
from urllib.parse import unquote

import idna

from .messages import sha256

DIGITS = "\0-.0123456789abcdefghijklmnopqrstuvwxyz"
# A real app ships the whole Public Suffix List. Any last label is a suffix too.
SUFFIXES = {"co.uk", "com.br", "web.app"}
NUMBERS_BESIDE = 39**2
BEFORE_AUTHORITY = r"(?i)^[^\w%-]*(blob:|view-source:)*((https?|wss?|ftp):[/\\]*|[a-z0-9+.-]*://)?"


def host(link: str) -> str:
    """It is empty if the link has none."""
    link = re.sub(BEFORE_AUTHORITY, "", re.sub(r"[\t\r\n]|\W+$", "", link))
    written = unquote(re.split(r"[/\\?#]", link)[0].rpartition("@")[2].partition(":")[0])
    try:
        labels = idna.uts46_remap(written, std3_rules=False).rstrip(".").split(".")
    except idna.IDNAError:
        return ""
    name = ".".join(it if it.isascii() else "xn--" + it.encode("punycode").decode() for it in labels)
    return name if all(labels) and not re.search(r"[\0- #%/:<>?@\[\\\]^|\x7f]", name) else ""


def registrable(link: str, length: int = 48) -> str | None:
    labels = host(link).split(".")
    kept = 3 if ".".join(labels[-2:]) in SUFFIXES else 2
    if len(labels) < kept or labels[-1][0].isdigit():
        return None
    domain = ".".join(labels[-kept:])
    fits = len(domain) <= length and all(re.fullmatch(r"[a-z0-9][a-z0-9-]*", it) for it in labels[-kept:])
    return domain if fits else abbreviated(domain, length)


def abbreviated(domain: str, length: int = 48) -> str:
    text = re.sub(r"[^a-z0-9.-]", "-", domain)
    text = text if len(text) <= length - 12 else f"{text[: length - 24]}..{text[-10:]}"
    return f"{text}..{sha256(domain.encode()).hex()[:10]}"


def key(link: str) -> int | None:
    return packed(domain) if (domain := registrable(link)) else None


def key_beside(link: str, number: int) -> int | None:
    return packed(domain) + number if (domain := registrable(link, 46)) else None


def packed(domain: str) -> int:
    digits, number = [DIGITS.index(character) for character in domain.ljust(48, "\0")], 0
    for first in range(0, 48, 12):
        number = number << 64 | sum(digit * 39 ** (11 - at) for at, digit in enumerate(digits[first : first + 12]))
    return number
