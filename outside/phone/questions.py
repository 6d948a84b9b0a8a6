"""Reading a job's question, and evaluating its expressions (section 6). None is NULL."""

import json
import re
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

from . import steps
from .domains import NUMBERS_BESIDE

MEMBERS = {"edition", "from", "where", "select", "rollup", "needs", "sample", "whole_days", "beside", "steps"}


class Unreadable(Exception):
    """The question needs something that this phone lacks."""


@lru_cache
def read(text):
    """The question, with a function of (row, earlier) for each expression. None if this phone cannot read it."""
    try:
        question = json.loads(text)
        if not {"from"} <= question.keys() <= MEMBERS:
            raise Unreadable
        # This phone has no schema, so it lacks no value.
        if not all(type(low) is type(high) is int for low, high in question.get("needs", {}).values()):
            raise Unreadable
        select = {name: expression(each) for name, each in question.get("select", {}).items()}
        where = expression(question.get("where") or {"value": {"integer": 1}})
        sample, rollup = question.get("sample"), question.get("rollup", False)
        if sample is not None and not sample.keys() <= {"narrow", "cut", "mean", "unit"}:
            raise Unreadable
        if not all(type(unit) is int and 0 < unit < 2**64 for unit in (sample or {}).get("unit", {}).values()):
            raise Unreadable
        forms = {"rollup": rollup, "sample": sample, "whole_days": question.get("whole_days", False)}
        if sequence := [step(each) for each in question.get("steps", [])]:
            question["from"], forms["whole_days"] = steps.TABLE, False
        beside = [(each["column"], listed(each["domain"])) for each in question.get("beside", [])]
        return {"from": question["from"], "where": where, "select": select, "beside": beside, "steps": sequence} | forms
    except (Unreadable, ValueError, TypeError, AttributeError, KeyError):
        return None


def listed(domain: dict[str, Any]) -> Sequence[str] | range:
    """The values of a dimension beside a domain."""
    match list(domain.items()):
        case [("names", list(names))]:
            return names
        case [("range", {"first": int(first), "count": int(count)})] if count <= NUMBERS_BESIDE:
            return range(first, first + count)
    raise Unreadable


def step(written: dict[str, Any]) -> dict[str, Any]:
    if not {"from"} <= written.keys() <= {"from", "where", "new_day"}:
        raise Unreadable
    return {"new_day": False} | written | {"where": expression(written.get("where") or {"value": {"integer": 1}})}


@lru_cache
def others(notes: str) -> list[str]:
    """The dimensions that have a position for the values which they do not list."""
    try:
        names = json.loads(notes)["others"]
    except (ValueError, TypeError, KeyError):
        return []
    return names if isinstance(names, list) and all(isinstance(it, str) for it in names) else []


@lru_cache
def attachments(text: str) -> list[bytes]:
    try:
        ids = json.loads(text)["attach"]
        is_sound = isinstance(ids, list) and all(re.fullmatch("[0-9a-f]{64}", it) for it in ids)
    except (ValueError, TypeError, KeyError):
        return []
    return [bytes.fromhex(it) for it in ids] if is_sound else []


def expression(written):
    match list(written.items()):
        case [("column", str(name))]:
            return lambda row, earlier: row.get(name)
        case [("value", value)]:
            value = constant(value)
            return lambda row, earlier: value
        case [("in", [inner, values])]:
            inner, values = expression(inner), [constant(value) for value in values]
            return lambda *row: None if (value := inner(*row)) is None else int(value in values)
        case [("between", [inner, low, high])]:
            return of_integer(inner, lambda n: int((low is None or low <= n) and (high is None or n <= high)))
        case [("less", [left, right])]:
            left, right = of_integer(left, int), of_integer(right, int)
            return lambda *row: None if None in (a := left(*row), b := right(*row)) else int(a < b)
        case [("not", test)]:
            return of_integer(test, lambda n: int(not n))
        case [("clamp", [inner, int(low), int(high)])]:
            return of_integer(inner, lambda n: max(low, min(high, n)) - low)
        case [("and" | "or" as word, list(tests))]:
            tests, decisive = [of_integer(test, bool) for test in tests], word == "or"
            return lambda *row: joined([test(*row) for test in tests], decisive)
        case [("case", list(cases))]:
            cases = [(of_integer(test, bool), expression(result)) for test, result in cases]
            return lambda *row: next((result(*row) for test, result in cases if test(*row)), None)
        case [("first", [int(rows), inner])]:
            inner = expression(inner)
            return lambda row, earlier: inner(row, earlier) if earlier < rows else None
    raise Unreadable


def constant(written):
    match list(written.items()):
        case [("name", str(value))] | [("integer", int(value))]:
            return value
    raise Unreadable


def of_integer(written, then):
    inner = expression(written)
    return lambda *row: then(value) if isinstance(value := inner(*row), int) else None


def joined(outcomes, decisive):
    if decisive in outcomes:
        return int(decisive)
    return None if None in outcomes else int(not decisive)
