"""Questions with steps (section 6, Steps). This phone takes no late actions, so no row comes twice."""

from collections.abc import Iterable
from types import SimpleNamespace
from typing import Any, NamedTuple

from .days import Row

TABLE = "(steps)"
MOST_STEPS = 8


class Progress(NamedTuple):
    taken: int = 0
    day: int = 0
    first_row: Row | None = None


def advance(progress: Progress, steps: list[dict[str, Any]], rows: Iterable[tuple[str, int, Row]]) -> Progress:
    """`rows` have their tables and days, and are oldest first."""
    for table, day, row in rows:
        for step in steps[:MOST_STEPS][progress.taken : progress.taken + 1]:
            is_too_soon = step["new_day"] and progress.taken > 0 and day <= progress.day
            passes = table == step["from"] and step["where"](row, 0)
            if isinstance(passes, int) and passes and not is_too_soon:
                progress = Progress(progress.taken + 1, day, progress.first_row if progress.taken else row)
    return progress


def release_of(job: SimpleNamespace, slot: int) -> int:
    """The number of the release of its first kind."""
    return int((slot - job.slots.start) // job.releases[0].length)


def rows_between(before: Progress, after: Progress) -> list[Row]:
    return [(after.first_row or {}) | {"step": number} for number in range(before.taken + 1, after.taken + 1)]
