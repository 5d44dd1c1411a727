"""How large, busy and fresh tables are."""

from dataclasses import dataclass, fields
from datetime import UTC, datetime, timedelta
from typing import Self

from ._net._protocol import Message
from ._unbroken import mapped


@dataclass(frozen=True)
class Activity:
    """Of a table or a namespace. Pending rows are not in the base table yet, and the oldest is `behind` old."""

    name: str
    rows_per_second: float
    bytes_per_second: float
    last_write: datetime | None
    pending_rows: int
    pending_bytes: int
    behind: timedelta
    checkpoint_wait: timedelta

    @classmethod
    def from_reply(cls, reply: Message) -> Self:
        written = reply.get("last_write_millis")
        return cls(
            reply["name"],
            reply["rows_per_second"],
            reply["bytes_per_second"],
            None if written is None else datetime.fromtimestamp(written / 1000, UTC),
            reply["pending_rows"],
            reply["pending_bytes"],
            timedelta(milliseconds=reply["behind_millis"]),
            timedelta(milliseconds=reply["checkpoint_millis"]),
        )


@dataclass(frozen=True)
class TableStats:
    """`rows` is as many as a scan gives. `bytes` and `files` are of the base table's data files."""

    rows: int
    bytes: int
    files: int
    activity: Activity

    @classmethod
    def from_reply(cls, reply: Message) -> Self:
        return cls(reply["rows"], reply["bytes"], reply["files"], Activity.from_reply(reply["activity"]))


@dataclass(frozen=True)
class Ranking:
    """By `bytes_per_second`, `checkpoint_wait` and `behind`, the greatest first."""

    busiest: list[Activity]
    slowest: list[Activity]
    stalest: list[Activity]

    @classmethod
    def from_reply(cls, reply: Message) -> Self:
        return cls(*([*mapped(Activity.from_reply, reply[order])] for order in ("busiest", "slowest", "stalest")))


@dataclass(frozen=True)
class Top:
    """`unanswered` names the shards that did not answer in time, whose tables are left out."""

    tables: Ranking
    namespaces: Ranking
    unanswered: list[str]

    @classmethod
    def from_reply(cls, reply: Message) -> Self:
        return cls(Ranking.from_reply(reply["tables"]), Ranking.from_reply(reply["namespaces"]), reply["unanswered"])


@dataclass(frozen=True)
class NamespaceUsage:
    """What it holds now, and what it has used. `store_writes` and `store_reads` are the nodes' requests for it."""

    name: str
    tables: int
    rows_held: int
    bytes_held: int
    rows_written: int
    bytes_written: int
    rows_read: int
    store_writes: int
    store_reads: int

    @classmethod
    def from_reply(cls, reply: Message) -> Self:
        return cls(**{field.name: reply[field.name] for field in fields(cls)})


@dataclass(frozen=True)
class Usage:
    """`unanswered` names the shards that did not answer in time, whose tables are left out of what is held."""

    since: datetime
    namespaces: list[NamespaceUsage]
    unanswered: list[str]

    @classmethod
    def from_reply(cls, reply: Message) -> Self:
        since = datetime.fromtimestamp(reply["since_millis"] / 1000, UTC)
        return cls(since, [*mapped(NamespaceUsage.from_reply, reply["namespaces"])], reply["unanswered"])
