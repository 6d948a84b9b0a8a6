"""Sampled jobs (section 6, Drawing)."""

import math
import secrets
from collections.abc import Callable
from fractions import Fraction
from types import SimpleNamespace
from typing import Any

from . import questions

Cell = tuple[int, list[int]]


def secret_coin() -> Fraction:
    return Fraction(secrets.randbits(64), 2**64)


def sample_of(job: SimpleNamespace) -> dict[str, Any] | None:
    question = questions.read(getattr(job, "question", ""))
    return question["sample"] if question else None


def roles(job: SimpleNamespace) -> list[str]:
    """For each counter: "narrow", "cut" or "wide"."""
    sample = sample_of(job) or {}
    named = dict.fromkeys(sample.get("narrow", []), "narrow") | {sample.get("cut"): "cut"}
    return [named.get(counter.name, "wide") for counter in getattr(job, "counters", [])]


def fits(job: SimpleNamespace) -> bool:
    sample = sample_of(job) or {}
    names = len(sample.get("narrow", [])) + (sample.get("cut") is not None)
    return names == sum(role != "wide" for role in roles(job))


def draw(
    job: SimpleNamespace, rows_by_cohort: list[tuple[int, list[list[int]]]], coin: Callable[[], Fraction]
) -> list[Cell]:
    """The cell of one level, if it has any rows. `rows_by_cohort` has what each counted row adds."""
    rows = [(cohort, its_rows) for cohort, its_rows in rows_by_cohort for _ in its_rows]
    for_cohort, for_rounding = coin(), coin()
    if not rows:
        return []
    cohort, its_rows = rows[math.floor(for_cohort * len(rows))]
    weight = Fraction(len(rows), len(its_rows))
    counts = [math.floor(sum(column) * weight + for_rounding) for column in zip(*its_rows, strict=True)]
    described = list(zip(counts, job.counters, roles(job), strict=True))
    was_cut = any(role == "wide" and count > counter.cap for count, counter, role in described)
    return [
        (cohort, [int(was_cut) if role == "cut" else min(count, counter.cap) for count, counter, role in described])
    ]


def without_narrow(job: SimpleNamespace, counts: list[int]) -> list[int]:
    return [0 if role == "narrow" else count for count, role in zip(counts, roles(job), strict=True)]
