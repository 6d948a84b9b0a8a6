"""What a rule is, and the verdict on it."""

from collections import namedtuple
from collections.abc import Callable
from typing import TypeVar

Check = TypeVar("Check", bound=Callable[..., object])
RULES = {}
# A rule yields this in place of True for a case that would have broken it, had no disks been lost.
EXCUSED = "excused"


class Verdict(namedtuple("Verdict", "promise rule cases violations excused")):
    @property
    def word(self):
        return "BROKEN" if self.violations else "held" if self.cases else "not exercised"


def rule(promise: str) -> Callable[[Check], Check]:
    """A rule yields, for each case that the record has of it, whether it held and what the case was."""

    def register(check: Check) -> Check:
        RULES[check.__name__.replace("_", "-")] = promise, check
        return check

    return register


def judge(record, name):
    promise, check = RULES[name]
    cases = list(check(record))
    violations, excused = [c for held, c in cases if not held], [c for held, c in cases if held is EXCUSED]
    return Verdict(promise, name, len(cases), violations, excused)


def judge_all(record):
    return sorted(judge(record, name) for name in RULES)
