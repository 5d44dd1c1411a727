"""The tables that lose rows and columns, with the times at which each part of a batch may and must go."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from math import inf

from history_check.judge.facts import Batch, Facts, Table
from history_check.parts import AGES_SECONDS, KEEP_SECONDS, PARTS, value_columns
from history_check.record import Event


@dataclass
class Part:
    batch: Batch
    index: int
    may_go: float = inf
    deleted: float = inf

    @property
    def rows(self) -> int:
        return len(range(self.index, self.batch.request["count"], PARTS))

    def matches(self, delete: Event) -> bool:
        named = delete.request
        return named["first"] <= self.batch.request["batch"] <= named["last"] and named["part"] in (None, self.index)

    def __str__(self) -> str:
        return f"part {self.index} of {self.batch}"


class Pruned:
    def __init__(self, facts: Facts, table: Table) -> None:
        def own(kind: str, outcome: str | None = None) -> list[Event]:
            return [event for event in facts.of(kind, outcome) if event.request["table_id"] == table.id]

        self.table = table
        self.surveys = own("survey", "survey")
        self.deletes = own("delete")
        self.retentions = own("retention")
        self.changes = own("column_change")
        self._described = [each for each in facts.of("describe_table", "table") if each.request["table"] == table.name]
        longest = max((each.reply["definition"]["schemas"] for each in self._described), key=len)
        self.schemas = [value_columns(schema) for schema in longest]
        self.parts = {
            (number, index): Part(batch, index)
            for number, batch in table.batches.items()
            for index in range(min(PARTS, batch.request["count"]))
        }
        for delete in self.deletes:
            self._allow_delete(delete)
        for retention in self.retentions:
            self._allow_expiry(retention, facts.of("start")[0])

    def _allow_delete(self, delete: Event) -> None:
        for part in self.parts.values():
            if not delete.request["dry_run"] and part.matches(delete) and part.batch.sent < began(delete):
                part.may_go = min(part.may_go, delete.sent)
                if delete.outcome == "deleted" and part.batch.acknowledged < delete.sent:
                    part.deleted = min(part.deleted, delete.done)

    def _allow_expiry(self, retention: Event, start: Event) -> None:
        origin = start.request["at_millis"] / 1000 + start.request["clock_error_seconds"]
        for (number, index), part in self.parts.items():
            if (age := AGES_SECONDS[index]) is not None:
                expires = max(retention.sent, number / 10**6 - age + KEEP_SECONDS - origin)
                part.may_go = min(part.may_go, expires if expires < retention.done else inf)

    def owed(self, survey: Event) -> float:
        """The read must hold what was acknowledged before this time."""
        if not survey.request["base_only"]:
            return survey.sent
        return max((each.sent for each in self.table.checkpoints if each.done < survey.sent), default=0)

    def schemas_during(self, sent: float, done: float) -> range:
        """The ids of the schemas that may have been current at some instant between these."""
        seen = [(each, len(each.reply["definition"]["schemas"])) for each in self._described]
        first = max((count for each, count in seen if each.done < sent), default=1) - 1
        return range(first, min((count for each, count in seen if each.sent > done), default=len(self.schemas)))

    def held(self, survey: Event) -> Iterator[tuple[Part, int, int]]:
        """Each part that was sent and that the read holds, with its rows and their weight."""
        for number, index, rows, _, _, weight in survey.reply["parts"]:
            if (number, index) in self.parts:
                yield self.parts[number, index], rows, weight


def began(delete: Event) -> float:
    """The latest time at which it can have cut every tablet. One whose outcome is unknown may yet begin."""
    return float(delete.reply.get("began", delete.done if delete.outcome == "deleted" else inf))


@cache
def pruned_tables(facts: Facts) -> list[Pruned]:
    surveyed = {event.request["table_id"] for event in facts.of("survey", "survey")}
    return [Pruned(facts, table) for table in facts.tables.values() if table.id in surveyed]
