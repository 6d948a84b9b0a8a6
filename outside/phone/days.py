"""The cursor of jobs with `whole_days`. This phone dates no warnings, so it needs none that waits for actions."""

from dataclasses import dataclass

Row = dict[str, str | int]
MOST_DAYS_AGO = 7


@dataclass
class Dated:
    table: str
    row: Row
    day: int
    # The day of the first upload that held it.
    sealed_on: int | None = None


class WholeDays:
    def __init__(self) -> None:
        self.rows: list[Dated] = []

    def record(self, table: str, row: Row, slot: int) -> None:
        self.rows.append(Dated(table, row, slot // 24))

    def keep_only(self, carried: list[int]) -> None:
        """Deletes the rows of every earlier upload but those of the `carried` days."""
        self.rows = [it for it in self.rows if it.sealed_on in (None, *carried)]

    def due(self, slot: int, own_slot: int) -> list[Dated]:
        return [it for it in self.rows if it.day < min(slot, own_slot) // 24]

    def in_order(self, slot: int, own_slot: int) -> list[tuple[str, int, Row]]:
        """The rows that count, each with its table and its day."""
        recent = (it for it in self.due(slot, own_slot) if slot // 24 - it.day <= MOST_DAYS_AGO)
        return [(it.table, it.day, it.row | {"event_date": slot // 24 - it.day}) for it in recent]

    def tables(self, slot: int, own_slot: int) -> dict[tuple[str, str], list[Row]]:
        tables: dict[tuple[str, str], list[Row]] = {}
        for table, _, row in self.in_order(slot, own_slot):
            tables.setdefault((table, "whole days"), []).append(row)
        return tables

    def seal(self, slot: int, own_slot: int) -> None:
        for it in self.due(slot, own_slot):
            it.sealed_on = slot // 24 if it.sealed_on is None else it.sealed_on
