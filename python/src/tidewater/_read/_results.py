"""Rows that Arrow, pandas, Polars and DuckDB can open."""

from base64 import b64encode
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, fields, replace
from datetime import UTC, datetime
from importlib.util import find_spec
from typing import TYPE_CHECKING, Any, Self

import pyarrow as pa

from .._errors import ErrorCode, TidewaterError
from .._net._protocol import Message
from .._net._session import Session
from .._values._frames import to_polars
from .._write._own_reads import Read
from .._write._parts import start
from ._checkpoint import Checkpoints
from ._readers import LastRead, in_duckdb
from ._scan import count_rows, read_rows

if TYPE_CHECKING:
    import duckdb
    import pandas
    import polars

_MOST_STORED_FOR_A_CALL = 1 << 20


def _has_uuids_in_a_list(arrow: pa.DataType, in_list: bool = False) -> bool:
    """Arrow cannot give these to pandas."""
    in_list |= pa.types.is_list(arrow) or pa.types.is_map(arrow)
    parts = (arrow.field(at).type for at in range(arrow.num_fields))
    return (in_list and arrow == pa.uuid()) or any(_has_uuids_in_a_list(part, in_list) for part in parts)


def _text_of(value: Any) -> str | None:
    """A node reads it as a value of its column's type."""
    if isinstance(value, bytes | bytearray | memoryview):
        return b64encode(value).decode()
    return None if value is None else str(value)


def _pinned_name(table: str, metadata_location: str) -> str:
    key = metadata_location.rpartition("objects/")[2].removesuffix(".metadata.json")
    return f"{table}@{key.replace('/', '~')}"


@dataclass(frozen=True)
class Scan:
    """A query of one table. Each read runs it afresh, and gives every row or raises."""

    table: str
    request: Message
    _session: Callable[[], Session] = field(repr=False, compare=False)
    _position: str | None = field(default=None, repr=False, compare=False)
    _exported: list[pa.Field] = field(default_factory=list, repr=False, compare=False)
    _last_read: LastRead = field(default_factory=LastRead, repr=False, compare=False)
    _may_call: bool = field(default=True, repr=False, compare=False)

    @classmethod
    def of(
        cls,
        session: Callable[[], Session],
        table: str,
        columns: Sequence[str] | None,
        where: str | None,
        limit: int | None,
        base_only: bool,
        since: str | None = None,
        include_replacements: bool = False,
        changes: bool = False,
        position: str | None = None,
    ) -> Self:
        names = [columns] if isinstance(columns, str) else None if columns is None else list(columns)
        if not isinstance(since, str | None):
            raise TypeError(f"since must be a receipt's position or None, not {type(since).__name__}")
        request = {"columns": names, "where": where, "limit": limit, "base_only": base_only}
        if include_replacements:
            request["include_replacements"] = True
        if changes:
            request["changes"] = True
        return cls(table, request if since is None else request | {"since": since}, session, position)

    def _note_read(self, counting: bool = False) -> Session:
        """Tells the transactions that are open on the table which version they may take this read to have seen."""
        session, glance = self._session(), counting or self.request["limit"] is not None
        table, _, pin = self.table.replace("~", "@", "@" not in self.table).partition("@")
        if pin:
            session.reads.note(table, Read(f"{table}@{pin}", self._position, glance))
        elif session.reads.needs_receipt(table, glance):
            if self.request["base_only"]:
                reply = start(session, {"op": "describe_table", "table": table})()["receipt"]
            else:
                reply = session.run_after_queued([table], lambda: Checkpoints(session.router).checkpoint(table))
            pinned_name = _pinned_name(table, reply["metadata_location"])
            session.reads.note(table, Read(pinned_name, reply["position"], glance, taken_now=True))
        return session

    def to_reader(self) -> pa.RecordBatchReader:
        """Batches as they arrive, in bounded memory."""
        with self._last_read.begun():
            return read_rows(self._note_read(), self.table, self.request, self._last_read, self._may_call)

    def to_arrow(self) -> pa.Table:
        return self.to_reader().read_all()

    def to_pandas(self, **options: Any) -> "pandas.DataFrame":
        """`options` are those of `pyarrow.Table.to_pandas`. Integers beside nulls stay integers, never floats."""
        import pandas

        table = self.to_arrow()
        nullable = {pa.int32(): pandas.Int32Dtype(), pa.int64(): pandas.Int64Dtype()}
        mapper = options.get("types_mapper") or (lambda _: None)
        masked = {
            name: column.to_pandas(types_mapper=nullable.get)
            for name, column in zip(table.column_names, table.columns, strict=True)
            if pa.types.is_integer(column.type) and column.null_count and mapper(column.type) is None
            if "integer_object_nulls" not in options
        }
        masked |= {
            name: pandas.Series(column.to_pylist(), dtype=object)
            for name, column in zip(table.column_names, table.columns, strict=True)
            if _has_uuids_in_a_list(column.type) and mapper(column.type) is None
        }
        places = {name: table.column_names.index(name) for name in masked}
        frame = table.drop_columns(list(masked)).to_pandas(**{"integer_object_nulls": True} | options)
        for name in sorted(masked, key=places.__getitem__):
            frame.insert(places[name], name, masked[name])
        return frame

    def to_polars(self) -> "polars.DataFrame":
        import polars

        frame: polars.DataFrame = to_polars(polars, self.to_arrow())
        return frame

    def to_duckdb(self, connection: "duckdb.DuckDBPyConnection | None" = None) -> "duckdb.DuckDBPyRelation":
        """A relation of this connection, or of DuckDB's default one.

        A receipt's queries fetch only what they read, while the client is open. Other rows are read once, into memory.
        """
        if "@" in self.table and self.request["limit"] is None and find_spec("fsspec"):
            from ._duckdb import relation_of

            with self._last_read.begun():
                return relation_of(self._note_read(), self.table, self.request, connection, self._last_read)
        return in_duckdb(self.to_arrow(), connection)

    def _row_with(self, key: Sequence[Any]) -> dict[str, Any] | None:
        found = replace(self, request=self.request | {"key": [_text_of(value) for value in key]}, _may_call=True)
        return next(iter(found.to_arrow().to_pylist()), None)

    def count(self) -> int:
        with self._last_read:
            return count_rows(self._note_read(counting=True), self.table, self.request)

    def __iter__(self) -> Iterator[pa.RecordBatch]:
        return iter(self.to_reader())

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any:
        """DuckDB takes the types from one export and the rows from another, and would misread rows of other types."""
        reader = self.to_reader()
        columns = list(reader.schema)
        if columns[: len(self._exported)] != self._exported:
            message = f"a column of {self.table} has changed since this scan was last exported: make another"
            raise TidewaterError(ErrorCode.SCHEMA_CONFLICT, message)
        self._exported[:] = columns
        return reader.__arrow_c_stream__(requested_schema)


@dataclass(frozen=True)
class CheckpointWork:
    """Where a checkpoint's time went, and the files that it wrote. The times are those of its slowest tablet."""

    queued_millis: int
    encoding_millis: int
    uploading_millis: int
    files: int
    bytes: int

    @classmethod
    def from_reply(cls, work: Message | None) -> Self | None:
        return None if work is None else cls(*(work[each.name] for each in fields(cls)))


@dataclass(frozen=True)
class Receipt:
    """A version of a base table that holds every write acknowledged before its checkpoint began.

    Its methods read exactly that version, with no keys. Any Iceberg reader can open `metadata_location` in the store
    until `readable_until`, unless it starts with `checkpoint-again://` because files are being rewritten. `snapshot_id`
    is None for a table without rows. `position` is a short text that never expires: save it, and scan a later receipt
    `since` it. `work` says why the checkpoint took as long as it did, and is None if it had no rows to merge.
    """

    table: str
    table_id: str
    metadata_location: str
    snapshot_id: int | None
    readable_until: datetime
    published: list[int]
    position: str
    _session: Callable[[], Session] = field(repr=False, compare=False)
    work: CheckpointWork | None = field(default=None, compare=False)

    @classmethod
    def from_reply(cls, receipt: Message, session: Callable[[], Session]) -> Self:
        made = cls(
            receipt["table"],
            receipt["table_id"],
            receipt["metadata_location"],
            receipt.get("snapshot_id"),
            datetime.fromtimestamp(receipt["readable_until_millis"] / 1000, UTC),
            receipt["published"],
            receipt["position"],
            session,
            CheckpointWork.from_reply(receipt.get("work")),
        )
        session().reads.note(made.table, Read(made.pinned_name, made.position, taken_now=True))
        return made

    @property
    def pinned_name(self) -> str:
        """The name under which the Iceberg catalog serves this version."""
        return _pinned_name(self.table, self.metadata_location)

    def scan(
        self,
        columns: Sequence[str] | None = None,
        *,
        where: str | None = None,
        limit: int | None = None,
        since: str | None = None,
        include_replacements: bool = False,
        changes: bool = False,
    ) -> Scan:
        """This version's rows. With `since`, only those added after an earlier receipt's `position`.

        If a commit has replaced rows since then, reading raises `rows_replaced` unless `include_replacements` is given.
        A table with a primary key needs `changes`, which gives one row for each key that has changed since, with
        `_delete` true if it has gone.
        """
        scan = Scan.of(
            self._session,
            self.pinned_name,
            columns,
            where,
            limit,
            True,
            since,
            include_replacements,
            changes,
            self.position,
        )
        # If its own checkpoint wrote more than a call may carry, trying one would only cost a round trip.
        is_large = self.work is not None and self.work.bytes > _MOST_STORED_FOR_A_CALL and where is None
        return replace(scan, _may_call=not is_large)

    def get(self, *key: Any) -> dict[str, Any] | None:
        """This version's row with that primary key, given a value for each of its columns."""
        return self.scan()._row_with(key)

    def to_arrow(self) -> pa.Table:
        return self.scan().to_arrow()

    def to_pandas(self, **options: Any) -> "pandas.DataFrame":
        return self.scan().to_pandas(**options)

    def to_polars(self) -> "polars.DataFrame":
        return self.scan().to_polars()

    def to_duckdb(self, connection: "duckdb.DuckDBPyConnection | None" = None) -> "duckdb.DuckDBPyRelation":
        return self.scan().to_duckdb(connection)

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any:
        return self.scan().__arrow_c_stream__(requested_schema)
