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
    """For each counter: "narrow", "mean", "cut" or "wide"."""
    sample = sample_of(job) or {}
    named = {name: role for role in ("narrow", "mean") for name in sample.get(role, [])} | {sample.get("cut"): "cut"}
    return [named.get(counter.name, "wide") for counter in getattr(job, "counters", [])]


def fits(job: SimpleNamespace) -> bool:
    sample = sample_of(job) or {}
    names = len(sample.get("narrow", [])) + len(sample.get("mean", [])) + (sample.get("cut") is not None)
    may_have_units = {counter.name for counter in getattr(job, "counters", [])} - {sample.get("cut")}
    return names == sum(role != "wide" for role in roles(job)) and sample.get("unit", {}).keys() <= may_have_units


def draw(
    job: SimpleNamespace, rows_by_cohort: list[tuple[int, list[list[int]]]], coin: Callable[[], Fraction]
) -> list[Cell]:
    """The cell of one level, unless it would be all zeros. `rows_by_cohort` has what each counted row adds."""
    rows = [(cohort, its_rows) for cohort, its_rows in rows_by_cohort for _ in its_rows]
    for_cohort, for_rounding = coin(), coin()
    if not rows:
        return []
    cohort, its_rows = rows[math.floor(for_cohort * len(rows))]
    units = (sample_of(job) or {}).get("unit", {})
    weights = [
        Fraction(1 if role == "mean" else len(rows), len(its_rows) * units.get(counter.name, 1))
        for counter, role in zip(job.counters, roles(job), strict=True)
    ]
    sums = map(sum, zip(*its_rows, strict=True))
    counts = [math.floor(total * weight + for_rounding) for total, weight in zip(sums, weights, strict=True)]
    if counts and not any(counts):
        return []
    described = list(zip(counts, job.counters, roles(job), strict=True))
    was_cut = any(role == "wide" and count > counter.cap for count, counter, role in described)
    return [
        (cohort, [int(was_cut) if role == "cut" else min(count, counter.cap) for count, counter, role in described])
    ]


def without_narrow(job: SimpleNamespace, counts: list[int]) -> list[int]:
    return [0 if role == "narrow" else count for count, role in zip(counts, roles(job), strict=True)]
