"""The tables that lose rows and columns, with what may and what must remove each row."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from math import inf

from history_check.fields import value_fields
from history_check.judge.facts import Facts, Table
from history_check.record import Event, Json


@dataclass(eq=False)
class Row:
    id: int
    tag: int
    at: int | None
    put: Event
    removers: list[Event] = field(default_factory=list)  # the deletes and replacements that may take it
    expires: float = inf
    stored: float = inf  # by when it was acknowledged or read

    @cached_property
    def may_go(self) -> float:
        return min([self.expires, *(each.sent for each in self.removers)])

    @cached_property
    def surely_removed(self) -> float:
        return min((each.done for each in self.removers if self.is_owed_to(each)), default=inf)

    def is_owed_to(self, remover: Event) -> bool:
        return succeeded(remover) < inf and succeeded(self.put) < remover.sent

    def passes(self, picked: Json) -> bool:
        return bool(self.tag == picked["tag"] and picked["first"] <= self.id <= picked["last"])

    def __str__(self) -> str:
        return f"row {self.id} of the {self.put}"


@dataclass
class Survey:
    event: Event
    held: set[int]

    def owes(self, row: Row) -> bool:
        """Unless something has removed it. A receipt need not hold what was read but never acknowledged."""
        is_a_receipt = "position" in self.event.request
        known = succeeded(row.put) if is_a_receipt else row.stored
        return known < self.event.sent and not self.event.request["base_only"]


class Pruned:
    def __init__(self, facts: Facts, table: Table) -> None:
        self._facts, self._table = facts, table
        self.puts = self.own("put")
        self.deletes = self.own("delete")
        possible = [put for put in self.puts if put.outcome != "transaction_fenced"]
        self.replaces = [put for put in possible if put.request["picked"]]
        self.rows = {row["id"]: Row(**row, put=put) for put in possible for row in put.request["rows"]}
        self.surveys = [Survey(event, set(ids_in(event.reply))) for event in self.own("survey", "survey")]
        for row in self.rows.values():
            row.stored = succeeded(row.put)
        for survey in self.surveys:
            for row in self.held_by(survey):
                row.stored = min(row.stored, survey.event.done)
        for remover in self.deletes + self.replaces:
            closed = remover.reply.get("began", succeeded(remover))
            for row in self.rows.values():
                if row.passes(remover.request["picked"]) and row.put.sent < closed and row.put is not remover:
                    row.removers.append(remover)
        for retention in self.own("retention"):
            self._allow_expiry(retention, facts.of("start")[0].request)
        described = (each for each in facts.of("describe_table", "table") if each.request["table"] == table.name)
        self._described = [(each, each.reply["definition"]["schemas"]) for each in described]
        self._described += [(each, each.reply["definition"]["schemas"]) for each in self.own("change_table", "table")]
        self.schemas = [value_fields(schema) for schema in max((each for _, each in self._described), key=len)]

    def _allow_expiry(self, retention: Event, terms: Json) -> None:
        origin = terms["at_millis"] / 1000 + terms["clock_error_seconds"]
        for row in self.rows.values():
            if row.at is not None:
                expires = max(retention.sent, row.put.sent, row.at + retention.request["keep_seconds"] - origin)
                row.expires = min(row.expires, expires if expires < retention.done else inf)

    def own(self, kind: str, outcome: str | None = None) -> list[Event]:
        return [event for event in self._facts.of(kind, outcome) if event.request["table_id"] == self._table.id]

    def held_by(self, survey: Survey) -> Iterator[Row]:
        return (self.rows[number] for number in survey.held if number in self.rows)

    def rows_of(self, put: Event) -> list[Row]:
        return [self.rows[row["id"]] for row in put.request["rows"]]

    def schemas_during(self, event: Event) -> range:
        """The ids of those that may have been current at some instant of it."""
        first = max((len(seen) for each, seen in self._described if each.done < event.sent), default=1) - 1
        later = (len(seen) for each, seen in self._described if each.sent > event.done)
        return range(first, min(later, default=len(self.schemas)))


def succeeded(event: Event) -> float:
    """One whose outcome is unknown may take effect at any time."""
    return event.done if event.outcome in ("appended", "deleted") else inf


def ids_in(survey: Json) -> list[int]:
    return [number for group in survey["groups"] for number in group["ids"]]


@lru_cache(maxsize=1)
def pruned_tables(facts: Facts) -> list[Pruned]:
    written = {event.request["table_id"] for event in facts.of("put")}
    return [Pruned(facts, table) for table in facts.tables.values() if table.id in written]


def surveys(facts: Facts) -> Iterator[tuple[Pruned, Survey]]:
    return ((table, survey) for table in pruned_tables(facts) for survey in table.surveys)
