"""A record, sorted into tables, batches, writers' sessions and reads."""

import operator
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property, reduce
from math import inf

from history_check.judge.frontier import Frontier
from history_check.record import UNKNOWN_OUTCOMES, Event, Json


@dataclass
class Batch:
    """`bit` is the batch's place in its table's sets, which are integers so that joining thousands is cheap."""

    request: Json
    bit: int
    copies: list[Event] = field(default_factory=list)

    @cached_property
    def sent(self) -> float:
        return min(copy.sent for copy in self.copies)

    @cached_property
    def acknowledged(self) -> float:
        # A late copy of a spoiled batch lies below the stream's offset, and so may be taken for a repeat.
        times = (copy.done for copy in self.copies if copy.outcome == "appended" and not self.request["spoiled"])
        return min(times, default=inf)

    @cached_property
    def refused(self) -> bool:
        possible = UNKNOWN_OUTCOMES | {"appended", "commit_forgotten"}
        return bool(self.request["spoiled"]) or not any(copy.outcome in possible for copy in self.copies)

    @property
    def end(self) -> int:
        return int(self.request["offset"] + self.request["count"])

    def __str__(self) -> str:
        return "batch {batch} ({stream}, token {token}, offset {offset}, {count} rows)".format(**self.request)


@dataclass
class Session:
    """One writer's time on a stream, from the first reply to its open."""

    opened: Event
    stream: Json
    batches: list[Batch] = field(default_factory=list)


@dataclass
class Read:
    event: Event
    held: int


@dataclass
class Table:
    name: str
    id: str
    create_sent: float = inf
    created: float = inf
    drop_sent: float = inf
    dropped: float = inf
    batches: dict[int, Batch] = field(default_factory=dict)
    streams: dict[tuple[str, int], list[Session]] = field(default_factory=lambda: defaultdict(list))
    scans: list[Read] = field(default_factory=list)
    base_scans: list[Read] = field(default_factory=list)
    filtered_scans: list[Read] = field(default_factory=list)
    versions: list[Read] = field(default_factory=list)
    lookups: list[Event] = field(default_factory=list)
    checkpoints: list[Event] = field(default_factory=list)

    @property
    def reads(self) -> list[Read]:
        return self.scans + self.base_scans + self.versions

    @cached_property
    def acknowledged(self) -> Frontier:
        return Frontier(((batch.acknowledged, batch.bit) for batch in self.batches.values()), operator.or_)

    @cached_property
    def commits(self) -> list[Batch]:
        """Those that were tried, stored or not, by their numbers."""
        commits = (batch for batch in self.batches.values() if batch.copies[0].kind == "commit")
        return sorted(commits, key=lambda each: each.request["number"])

    def is_a_commit(self, snapshot: Json) -> bool:
        """A commit of staged rows is a snapshot by itself, and adds no generation."""
        sizes = (commit.request["count"] for commit in self.commits)
        return snapshot["operation"] == "append" and snapshot["added_rows"] in sizes

    @cached_property
    def ever_read(self) -> int:
        return reduce(operator.or_, (read.held for read in self.reads), 0)

    @cached_property
    def acknowledged_rows(self) -> Frontier:
        return Frontier(((batch.acknowledged, batch.request["count"]) for batch in self.batches.values()), operator.add)

    def lacks(self, event: Event, held: int, wanted: int) -> str | None:
        missing = wanted & ~held
        if not missing:
            return None
        first = next(batch for batch in self.batches.values() if batch.bit & missing)
        return f"{event} lacks {missing.bit_count()} batches, first {first}, acknowledged at {first.acknowledged:.3f}"


class Facts:
    def __init__(self, events: list[Event]) -> None:
        self.events = sorted(events, key=lambda event: event.done)
        self.tables: dict[str, Table] = {}
        self._kinds: dict[str, list[Event]] = defaultdict(list)
        for event in self.events:
            self._kinds[event.kind].append(event)
        self._find_tables()
        self._find_batches()
        self._find_sessions()
        self._find_reads()

    def of(self, kind: str, outcome: str | None = None) -> list[Event]:
        return [event for event in self._kinds[kind] if outcome is None or event.outcome == outcome]

    @cached_property
    def upgraded(self) -> float:
        """From when no node was of a release before 0.4. Those promised less."""
        return max((each.done for each in self.of("fault") if each.request["fault"] == "upgrade"), default=-inf)

    def table_of(self, event: Event) -> Table:
        return self.tables[event.request["table_id"]]

    def candidates(self, event: Event) -> list[Table]:
        """The tables that the event's name may have meant while it ran."""
        return [
            table
            for table in self.tables.values()
            if table.name == event.request["table"] and table.create_sent < event.done and event.sent < table.dropped
        ]

    def _find_tables(self) -> None:
        for event in self.of("create_table"):
            table_id = event.request["table_id"]
            table = self.tables.setdefault(table_id, Table(event.request["table"], table_id))
            if event.outcome == "table":
                table.created = min(table.created, event.done)
        for event in self.of("drop_table"):
            table = self.table_of(event)
            table.drop_sent = min(table.drop_sent, event.sent)
            if event.outcome in ("done", "no_such_table"):
                table.dropped = min(table.dropped, event.done)
        for event in self.of("create_table"):
            table = self.table_of(event)
            if event.outcome != "table_exists" or table.drop_sent < event.done:  # or else this copy made nothing
                table.create_sent = min(table.create_sent, event.sent)

    def _find_batches(self) -> None:
        for event in self.of("append") + self.of("commit") + self.of("post"):
            batches = self.table_of(event).batches
            bit = 1 << len(batches) if event.request["count"] else 0
            batches.setdefault(event.request["batch"], Batch(event.request, bit)).copies.append(event)

    def _find_sessions(self) -> None:
        first_replies = {event.request["writer"]: event for event in reversed(self.of("open_stream", "opened"))}
        sessions = {}
        for event in self.of("session"):
            opened = first_replies[event.request["writer"]]
            session = sessions[event.request["writer"]] = Session(opened, event.request["stream"])
            if opened.request["life"] >= 0:
                self.table_of(opened).streams[opened.request["stream"], opened.request["life"]].append(session)
        for table in self.tables.values():
            sent = [each for each in table.batches.values() if "writer" in each.request and not each.request["spoiled"]]
            for batch in sorted(sent, key=lambda each: each.request["sequence"]):
                sessions[batch.request["writer"]].batches.append(batch)

    def _find_reads(self) -> None:
        for event in self.of("scan", "rows"):
            # A scan names no table id, so its rows tell which table it read. An empty one may have read the newest.
            candidates = self.candidates(event)
            ids = [entry[0] for entry in event.reply["batches"]]
            matching = [table for table in candidates if any(batch in table.batches for batch in ids)]
            for table in matching[-1:] or sorted(candidates, key=lambda each: each.created)[-1:]:
                kind = table.base_scans if event.request["base_only"] else table.scans
                (table.filtered_scans if "first_batch" in event.request else kind).append(_read(table, event))
        for event in self.of("restored", "rows"):
            self.table_of(event).scans.append(_read(self.table_of(event), event))
        for event in self.of("version", "rows"):
            self.table_of(event).versions.append(_read(self.table_of(event), event))
        for event in self.of("lookup", "version"):
            if event.reply["table_id"] in self.tables:
                self.tables[event.reply["table_id"]].lookups.append(event)
        for event in self.of("checkpoint"):
            if event.reply.get("receipt"):
                self.table_of(event).checkpoints.append(event)


def _read(table: Table, event: Event) -> Read:
    return Read(
        event, sum(table.batches[entry[0]].bit for entry in event.reply["batches"] if entry[0] in table.batches)
    )
