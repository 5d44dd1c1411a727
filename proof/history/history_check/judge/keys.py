"""Promise 8. A write's last row is its witness, so a read shows which writes it holds. A plain map gives the rest."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import pairwise
from math import inf
from typing import NamedTuple

from history_check.judge.cases import Cases, never_falls
from history_check.judge.facts import Facts
from history_check.record import Event, Json


@dataclass
class Write:
    event: Event
    stored: float  # by when it was acknowledged or read
    rank: float = inf  # the size of the smallest read that holds it


class Row(NamedTuple):
    write: int
    place: int
    version: int
    deletes: bool


class Keyed:
    def __init__(self, key: Json, writes: list[Event], reads: list[Event]) -> None:
        self._keeps_first, self._has_versions = key.get("keep_first"), "version_column" in key
        self.writes = {
            event.request["rows"][-1][0]: Write(event, event.done if event.outcome == "done" else inf)
            for event in writes
        }
        self.reads = [(event, {key for key, write, *_ in event.reply["rows"] if key == write}) for event in reads]
        # A restored cluster may have put writes that ran at the same time in another order.
        self.own_reads = [(event, held) for event, held in self.reads if not event.request.get("restored")]
        for event, held in self.own_reads:
            for write in (self.writes[number] for number in held & self.writes.keys()):
                write.stored, write.rank = min(write.stored, event.done), min(write.rank, len(held))

    def may_stand(self, held: set[int], ranked: bool) -> dict[int, list[Row]]:
        """For each key, the row that stands after these writes. There are several if rival writes ran at once."""
        rows: dict[int, list[Row]] = defaultdict(list)
        for number in held & self.writes.keys():
            for place, (key, version, deletes) in enumerate(self.writes[number].event.request["rows"]):
                rows[key].append(Row(number, place, version if self._has_versions else 0, deletes))
        return {key: self._winners(each, ranked) if len(each) > 1 else each for key, each in rows.items()}

    def _winners(self, rows: list[Row], ranked: bool) -> list[Row]:
        pick, highest = min if self._keeps_first else max, max(row.version for row in rows)
        rows = [row for row in rows if row.version == highest]
        if ranked:
            rank = pick(self.writes[row.write].rank for row in rows)
            rows = [row for row in rows if self.writes[row.write].rank == rank]
        if self._keeps_first:
            first = min(self.writes[row.write].stored for row in rows)
            rows = [row for row in rows if self.writes[row.write].event.sent <= first]
        else:
            last = max(self.writes[row.write].event.sent for row in rows)
            rows = [row for row in rows if self.writes[row.write].stored >= last]
        return [row for row in rows if row.place == pick(each.place for each in rows if each.write == row.write)]


@lru_cache(maxsize=1)
def _tables(facts: Facts) -> list[Keyed]:
    keys = {e.request["table_id"]: key for e in facts.of("create_table") if (key := e.request.get("primary_key"))}
    kinds = facts.of("keyed_write"), facts.of("keyed_read", "standing")
    return [
        Keyed(key, *([event for event in kind if event.request["table_id"] == table] for kind in kinds))
        for table, key in keys.items()
    ]


def keyed_reads_are_prefixes(facts: Facts) -> Cases:
    """Of one order, in which a write comes after all that were acknowledged before it was sent."""
    for table in _tables(facts):
        for event, held in table.reads:
            sent = [table.writes[number].event.sent if number in table.writes else inf for number in held]
            due_by = max([0, *sent, 0 if event.request.get("base_only") else event.sent])
            lacking = [n for n, write in table.writes.items() if write.stored < due_by and n not in held]
            if any(each > event.done for each in sent):
                yield f"{event} holds a write that nobody had sent"
            else:
                yield f"{event} lacks the writes {lacking[:5]}" if lacking else None
        for (smaller, held), (larger, more) in pairwise(sorted(table.own_reads, key=lambda each: len(each[1]))):
            yield None if held <= more else f"{smaller} and {larger} each hold a write that the other lacks"
        yield from never_falls(
            "writes", ((event.request["table"], event, len(held)) for event, held in table.own_reads)
        )


def one_row_stands_for_each_key(facts: Facts) -> Cases:
    for table in _tables(facts):
        for event, held in table.reads:
            yield next(_faults_in(event, table.may_stand(held, not event.request.get("restored"))), None)
        by_size: dict[int, Event] = {}
        for event, held in table.own_reads:
            if (other := by_size.setdefault(len(held), event)).reply["rows"] != event.reply["rows"]:
                yield f"{event} and {other} hold the same writes, but other rows"


def _faults_in(read: Event, possible: dict[int, list[Row]]) -> Iterator[str]:
    found = {key: (write, place, deletes) for key, write, place, deletes in read.reply["rows"]}
    if len(found) < len(read.reply["rows"]):
        yield f"{read} holds a key twice"
    for key in found.keys() | possible.keys():
        allowed = [None if row.deletes else (row.write, row.place, False) for row in possible.get(key, [])]
        if found.get(key) not in allowed:
            yield f"{read} has {found.get(key)} for key {key}, and not one of {allowed}"


def gets_see_earlier_writes(facts: Facts) -> Cases:
    """Each asks the table itself, and no receipt, for the witness of a write that has been acknowledged."""
    for event in facts.of("keyed_get", "standing"):
        witness, found = event.request["key"], [row[:2] for row in event.reply["rows"]]
        yield None if found == [[witness, witness]] else f"{event} gives {found} for the key {witness}"


def _receipts(facts: Facts) -> list[Event]:
    return [event for event in facts.of("keyed_read", "standing") if "changes" in event.reply]


def receipts_agree_on_keys(facts: Facts) -> Cases:
    """A receipt's count, one of its keys and PyIceberg's rows, each unless the receipt expired first."""
    for event in _receipts(facts):
        rows = event.reply["rows"]
        expected = {"count": len(rows), "got": [row for row in rows if row[0] == event.reply["key"]], "stock": rows}
        for way, wanted in expected.items():
            if event.reply[way] is not None:
                yield None if event.reply[way] == wanted else f"{event}: its {way} differs from its scan"


def changes_keep_copies_exact(facts: Facts) -> Cases:
    for event in _receipts(facts):
        changes, copy = event.reply["changes"], {row[0]: row for row in event.reply["earlier"]}
        if changes.get("code") == "bad_position":
            yield None if event.reply["forgets"] else f"{event}: its changes were refused, and no key was forgotten"
        elif "rows" in changes:
            changed = {row[0]: row for row in changes["rows"]}
            if len(changed) < len(changes["rows"]) or any(write in copy for _, write, *_ in changed.values()):
                yield f"{event}: its changes have a key twice, or a row from before the position"
            else:
                exact = sorted(row for row in (copy | changed).values() if not row[3]) == event.reply["rows"]
                yield None if exact else f"{event}: a copy that applies its changes differs from it"
