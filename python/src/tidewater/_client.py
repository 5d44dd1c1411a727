"""The blocking face of the client."""

import os
import threading
import time
import warnings
from collections.abc import Awaitable, Callable, Iterable, Sequence
from datetime import timedelta
from typing import Any, Literal, Self, TypeVar, overload
from weakref import WeakSet

import pyarrow as pa

from ._delete import Deletion, check_filter, delete_rows
from ._errors import ErrorCode, TidewaterError
from ._namespaces import Namespace, Namespaces, for_each
from ._net._http import parse_url, parse_zone
from ._net._router import Router
from ._net._session import Session, Settings
from ._net._store import FileSource, parse_source
from ._net._timing import together
from ._net._token import Token
from ._read._checkpoint import Checkpoints, Progress, Ticket
from ._read._results import Receipt, Scan
from ._stats import TableStats, Top, Usage
from ._tables import Retention, StreamState, Table, Tables, primary_key
from ._values import _schema
from ._values._fitting import ArrowStream, OnRejected, Rows, schema_of
from ._write._job import Job, Jobs, JobState, full_name
from ._write._outbox import Outbox
from ._write._parts import PartWriter, fitter_for
from ._write._stream import Stream
from ._write._transaction import Transaction, Transactions, TransactionState

T = TypeVar("T")
OnProgress = Callable[[Progress], None] | None


class Client:
    """A client of one cluster. It is thread-safe, and may be used again after a fork.

    Methods block, riding out any change of owner, until they have a result or a `TidewaterError` that no retry would
    cure. Settings that are not given come from the `TIDEWATER_*` variables. `connect_timeout` bounds only the wait for
    the first answer from any node. `files` says where scans get a table's Parquet files: "store", "node" or "off".
    `cut_nanoseconds` has times cut to the microseconds that a column holds, instead of refused.
    `zone` is this process's availability zone: rows then go to a node of that zone while one answers.
    """

    def __init__(
        self,
        url: str | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        connect_timeout: float | None = 30.0,
        files: FileSource | None = None,
        cut_nanoseconds: bool = False,
        zone: str | None = None,
    ) -> None:
        self._zone = zone
        self._files = files
        self._cut_nanoseconds = cut_nanoseconds
        self._given = url, token, ca_file, connect_timeout
        self._borrowed: Token | None = None
        self._current: Session | None = None
        self._closed = False
        _clients.add(self)

    def _settings(self) -> Settings:
        url, token, ca_file, connect_timeout = self._given
        urls = url or os.environ.get("TIDEWATER_URL") or "http://127.0.0.1:7400"
        return Settings(
            [parse_url(part) for part in urls.strip(", ").split(",")],
            self._borrowed or Token(token),
            os.fspath(ca_file) if ca_file else os.environ.get("TIDEWATER_CA_FILE"),
            connect_timeout,
            parse_source(self._files or os.environ.get("TIDEWATER_FILES") or "store"),
            cut_nanoseconds=self._cut_nanoseconds,
            zone=parse_zone(self._zone or os.environ.get("TIDEWATER_ZONE")),
        )

    def _session(self) -> Session:
        with _lock:
            if self._closed:
                raise TidewaterError(ErrorCode.UNAVAILABLE, "the client is closed")
            if self._current is None or self._current.process != os.getpid():
                self._current = Session(self._settings())
            return self._current

    def _run(self, operation: Callable[[Router], Awaitable[T]], timeout: float | None = None) -> T:
        session = self._session()

        async def start() -> T:
            return await operation(session.router)

        return session.run(start, timeout)

    def create_table(
        self,
        table: str,
        schema: str | pa.Schema | ArrowStream | None = None,
        *,
        like: str | None = None,
        tablets: int | None = None,
        partition_by: Sequence[str] | None = None,
        key: str | Sequence[str] | None = None,
        version_column: str | None = None,
        keep: Literal["first", "last"] | None = None,
        if_not_exists: bool = False,
    ) -> Table:
        """`schema` is text such as "id long not null, url string", a frame, or anything that `pyarrow.schema` takes.

        `partition_by` holds the like of "day(at)".
        With `key`, the table keeps one row for each value of those columns: the last, the first if `keep` says so, or
        the one with the highest `version_column`.
        `like` names a table whose columns and rules it takes, and its key, tablets and partitioning by default.
        With `if_not_exists`, a table that has the name is returned as it is, unless it lacks the key that is asked for.
        """
        asked_key = primary_key(key, version_column, keep)
        if like is not None and schema is None:
            wanted = self._run(lambda router: Tables(router).model(like))
        elif like is None and schema is not None:
            columns = schema if isinstance(schema, str) else _schema.from_arrow(schema_of(schema))
            wanted = {"schema": columns, "tablets": 1, "partition_by": []}
        else:
            raise TypeError("give either a schema or like=")
        if asked_key is not None:
            wanted |= {"primary_key": asked_key, "tablets": 1}
        if tablets is not None:
            wanted["tablets"] = tablets
        if partition_by is not None:
            wanted["partition_by"] = [partition_by] if isinstance(partition_by, str) else list(partition_by)
        return self._run(lambda router: Tables(router).create(table, wanted, if_not_exists))

    def describe_table(self, table: str) -> Table:
        return self._run(lambda router: Tables(router).describe(table))

    def list_tables(self, namespace: str | None = None) -> list[str]:
        return self._run(lambda router: Tables(router).names(namespace))

    def add_column(self, table: str, column: str, column_type: pa.DataType | str) -> Table:
        """Adds an optional column, or a field such as `context.locale`. Writers that are open carry on.

        Its type is an Arrow type or a name such as "long" or "int64".
        """
        return self._run(lambda r: Tables(r).alter(table, lambda old: _schema.with_column(old, column, column_type)))

    def widen_column(self, table: str, column: str, wider: pa.DataType | str) -> Table:
        return self._run(lambda r: Tables(r).alter(table, lambda old: _schema.with_wider_column(old, column, wider)))

    def allow_null(self, table: str, column: str) -> Table:
        """Lets a required column or field hold nulls, for good. An open writer must be opened again to send one."""
        return self._run(lambda r: Tables(r).change(table, {"kind": "allow_null", "column": column}))

    def rename_column(self, table: str, column: str, to: str) -> Table:
        """Gives a column, or a field such as `context.locale`, another name. Open writers carry on with the old one."""
        return self._run(lambda r: Tables(r).change(table, {"kind": "rename_column", "column": column, "to": to}))

    def drop_column(self, table: str, column: str, *, dry_run: bool = False) -> Table:
        """Drops a column or a field with its values, for good. `dry_run` only gives the table as it would be."""
        return self._run(lambda r: Tables(r).change(table, {"kind": "drop_column", "column": column}, dry_run))

    def partition_by(self, table: str, transforms: Sequence[str]) -> Table:
        """Partitions new rows by the like of "day(at)", or by nothing. Older files keep their partitions."""
        return self._lay_out(table, "partition_by", transforms)

    def sort_by(self, table: str, columns: Sequence[str]) -> Table:
        """Has maintenance sort every file by the like of "origin" and "at desc", or by nothing."""
        return self._lay_out(table, "sort_by", columns)

    def _lay_out(self, table: str, kind: str, terms: Sequence[str]) -> Table:
        change = {"kind": kind, "terms": [terms] if isinstance(terms, str) else list(terms)}
        return self._run(lambda router: Tables(router).change(table, change))

    def gain_columns(self, table: str, on: bool = True) -> Table:
        """Lets writers add the columns that their rows bring, or stops that."""
        return self._run(lambda r: Tables(r).change(table, {"kind": "gain_columns", "on": on}))

    def publish_every_merge(self, table: str, on: bool | None = True) -> Table:
        """Gives each background merge an Iceberg version, though nobody asks for one. With None, the namespace says."""
        return self._run(lambda r: Tables(r).change(table, {"kind": "publish_every_merge", "on": on}))

    def publish_every_merge_in(self, namespace: str, on: bool = True) -> Namespace:
        """The same for those of a namespace's tables that have no such rule of their own."""
        return self._run(lambda r: Namespaces(r).change(namespace, {"op": "publish_every_merge", "on": on}))

    def drop_table(self, table: str) -> None:
        self._run(lambda router: Tables(router).drop(table))

    def set_retention(self, table: str, column: str, keep: timedelta, *, dry_run: bool = False) -> Table:
        """From now on, the table's rows are removed once the time in `column` is older than `keep`."""
        change = {"kind": "set_retention", "retention": Retention(column, keep).to_message()}
        return self._run(lambda router: Tables(router).change(table, change, dry_run))

    def clear_retention(self, table: str) -> Table:
        return self._run(lambda router: Tables(router).change(table, {"kind": "set_retention"}))

    def keep_deletes(self, table: str, keep: timedelta) -> Table:
        """Says how long a table with a key remembers that a key was deleted. A new table has seven days."""
        change = {"kind": "keep_deletes", "keep_millis": keep // timedelta(milliseconds=1)}
        return self._run(lambda router: Tables(router).change(table, change))

    def set_default_retention(self, namespace: str, column: str, keep: timedelta) -> Namespace:
        """The namespace's new tables that have `column` are given this retention. It changes no table that exists."""
        call = {"op": "set_default_retention", "retention": Retention(column, keep).to_message()}
        return self._run(lambda router: Namespaces(router).change(namespace, call))

    def clear_default_retention(self, namespace: str) -> Namespace:
        return self._run(lambda router: Namespaces(router).change(namespace, {"op": "set_default_retention"}))

    def apply_default_retention(self, namespace: str, *, overwrite: bool = False, dry_run: bool = False) -> list[str]:
        """Copies the default to the tables that have its column, and returns their names.

        Only `overwrite` replaces a table's own retention. It warns of each table that it skips for having changed.
        """
        done = self._run(lambda router: Namespaces(router).apply_retention(namespace, overwrite, dry_run))
        for name in [name for name in done if not done[name]]:
            warnings.warn(f"skipped {name}, which has changed since it was listed", RuntimeWarning, stacklevel=2)
        return [name for name in done if done[name]]

    def describe_namespace(self, namespace: str) -> Namespace:
        return self._run(lambda router: Namespaces(router).describe(namespace))

    def limit_namespace(
        self, namespace: str, *, rows_per_second: int | None = None, bytes_per_second: int | None = None
    ) -> Namespace:
        """Makes the namespace's writers wait once they pass a rate together. With neither rate it lifts the limit."""
        limit = {"rows_per_second": rows_per_second, "bytes_per_second": bytes_per_second}
        lifted = rows_per_second is None and bytes_per_second is None
        call = {"op": "limit_namespace", "limit": None if lifted else limit}
        return self._run(lambda router: Namespaces(router).change(namespace, call))

    def delete(self, table: str, where: str, *, dry_run: bool = False, timeout: float | None = None) -> Deletion:
        """Removes the matching rows that were acknowledged before this call. A dry run only counts them.

        It first waits for the batches that this client has queued for the table. One that is interrupted or times out
        stops with some of its rows gone, and can be run again.
        """
        check_filter("where", where)
        if dry_run:
            return Deletion(self.scan(table, where=where).count(), None)
        session = self._session()
        return session.run_after_queued([table], lambda: delete_rows(session.router, table, where), timeout)

    def allow_replace(self, table: str, allowed: bool = True) -> None:
        """Says whether a commit may replace the table's rows without the admin role."""
        self._run(lambda router: Tables(router).change(table, {"kind": "allow_replace", "allowed": allowed}))

    def stream(
        self,
        table: str,
        name: str,
        *,
        epoch: int = 0,
        buffer_bytes: int = 64 << 20,
        on_rejected: OnRejected | None = None,
    ) -> Stream:
        """Opens a stream, which fences its previous writer.

        `epoch` is a number that rises with each attempt of a job, so that a zombie cannot reopen its successor's
        stream. `on_rejected(row, error)` is given each row that does not fit the table: returning leaves the row out,
        and raising refuses the batch, as happens without it.
        """
        if buffer_bytes < 1:
            raise ValueError("buffer_bytes must be positive")
        session = self._session()
        pipeline = session.run(lambda: session.open_stream(table, name, epoch))
        fitter = fitter_for(session, pipeline.table, on_rejected)
        return Stream(Outbox(pipeline, session, buffer_bytes), fitter)

    def list_streams(self, table: str) -> list[StreamState]:
        return self._run(lambda router: Tables(router).streams(table))

    def delete_stream(self, table: str, name: str) -> None:
        """Forgets the stream's offset and cursor, and fences its writer. Its rows stay."""
        self._run(lambda router: Tables(router).delete_stream(table, name))

    def transaction(self, table: str, name: str, *, on_rejected: OnRejected | None = None) -> Transaction:
        """Fences the name's earlier holders, and gives a transaction that has the last committed cursor.

        `on_rejected` is as for a stream.
        """
        session = self._session()
        return Transaction(session, session.run(lambda: Transactions(session.router).open(table, name)), on_rejected)

    def stage(self, table: str, rows: Rows | Iterable[ArrowStream], *, on_rejected: OnRejected | None = None) -> str:
        """Stages any number of rows as a part, and returns the text by which a transaction of the table can commit it.

        Nobody sees the rows of a part that is never committed, and it needs no cleaning up.
        """
        part = self._new_part(table, on_rejected)
        part.append(rows)
        return str(part.finish())

    def _new_part(self, table: str, on_rejected: OnRejected | None) -> PartWriter:
        session, described = self._session(), self.describe_table(table)
        return PartWriter(session, described, fitter_for(session, described, on_rejected), 0)

    def job(self, name: str, inputs: Sequence[str] = (), *, on_rejected: OnRejected | None = None) -> Job:
        """Fences the job's earlier copies, checkpoints its inputs, and gives a run to use in a `with` block.

        A name without a namespace takes the first input's. `on_rejected` is as for a stream.
        """
        tables, session = [inputs] if isinstance(inputs, str) else list(dict.fromkeys(inputs)), self._session()
        job = full_name(name, tables)
        opened, replies = session.run_after_queued(tables, lambda: Jobs(session.router).begin_run(job, tables))
        receipts = [Receipt.from_reply(reply, self._session) for reply in replies]
        return Job(session, opened, receipts, lambda table: self._new_part(table, on_rejected))

    def list_jobs(self, namespace: str | None = None) -> list[JobState]:
        return [JobState.from_reply(state) for state in self._run(lambda router: Jobs(router).states(namespace))]

    def delete_job(self, job: str) -> None:
        """Forgets the job `namespace.name`, so that its next run reads every row. Its outputs keep their rows."""
        self._run(lambda router: Jobs(router).forget(job, None))

    def forget_job_table(self, job: str, table: str) -> None:
        """Has the job forget one table: it reads that input from the start, or accepts that output as it is."""
        self._run(lambda router: Jobs(router).forget(job, table))

    def list_transactions(self, table: str) -> list[TransactionState]:
        return self._run(lambda router: Transactions(router).states(table))

    def delete_transaction(self, table: str, name: str) -> None:
        """Forgets the name's cursor, and fences its holder. Its rows stay."""
        self._run(lambda router: Transactions(router).delete(table, name))

    @overload
    def checkpoint(  # type: ignore[overload-overlap]  # A str is a sequence of str too.
        self, tables: str, *, timeout: float | None = None, on_progress: OnProgress = None
    ) -> Receipt: ...

    @overload
    def checkpoint(
        self, tables: Sequence[str], *, timeout: float | None = None, on_progress: OnProgress = None
    ) -> list[Receipt]: ...

    def checkpoint(
        self, tables: str | Sequence[str], *, timeout: float | None = None, on_progress: OnProgress = None
    ) -> Receipt | list[Receipt]:
        """Waits until every write acknowledged before this call is in the base table.

        It first waits for the batches that this client has queued for the tables, and raises if one is not stored.
        There is no time bound unless `timeout` gives one, which raises `TimeoutError` and leaves nothing to clean up.
        `on_progress` runs on the client's thread about once a second for each tablet that waits.
        """
        names, session = [tables] if isinstance(tables, str) else list(tables), self._session()
        checkpoint = Checkpoints(session.router, on_progress).checkpoint
        replies = session.run_after_queued(names, lambda: together(map(checkpoint, names)), timeout)
        receipts = [Receipt.from_reply(reply, self._session) for reply in replies]
        return receipts[0] if isinstance(tables, str) else receipts

    def checkpoint_namespace(
        self, namespace: str, *, timeout: float | None = None, on_progress: OnProgress = None
    ) -> list[Receipt]:
        """Checkpoints every table of the namespace, and returns their receipts in the order of their names."""
        session, began = self._session(), time.monotonic()
        names = self._run(lambda router: Namespaces(router).tables(namespace), timeout)
        left = None if timeout is None else max(0, timeout - (time.monotonic() - began))
        checkpoint = Checkpoints(session.router, on_progress).checkpoint
        replies = session.run_after_queued(names, lambda: for_each(names, checkpoint), left)
        return [Receipt.from_reply(reply, self._session) for reply in replies]

    def seal(self, table: str) -> Ticket:
        """The first step of a checkpoint, with its wait for queued batches. Any process can `finish` the ticket."""
        session = self._session()
        return session.run_after_queued([table], lambda: Checkpoints(session.router).seal(table))

    def compact(self, table: str) -> list[Progress]:
        """Triggers a pass over each tablet's sealed generations, without waiting. With none, small files are joined."""
        described = self.describe_table(table)
        return self._run(lambda router: Checkpoints(router).compact(table, described.id, described.tablets))

    def compact_fully(self, table: str, *, timeout: float | None = None) -> None:
        """Takes a checkpoint, and waits until the small files of each of the table's partitions have been joined."""
        self._run(lambda router: Checkpoints(router).compact_fully(table), timeout)

    def finish(self, ticket: Ticket, *, timeout: float | None = None, on_progress: OnProgress = None) -> Receipt:
        reply = self._run(lambda router: Checkpoints(router, on_progress).finish(ticket), timeout)
        return Receipt.from_reply(reply, self._session)

    def scan(
        self,
        table: str,
        columns: Sequence[str] | None = None,
        *,
        where: str | None = None,
        limit: int | None = None,
        base_only: bool = False,
        since: str | None = None,
        include_replacements: bool = False,
        changes: bool = False,
    ) -> Scan:
        """Every acknowledged row, merged or not. Nothing is sent until the result is read.

        Each read first waits for the batches that this client has queued for the table, unless it is `base_only`.
        `since`, `include_replacements` and `changes` are for a receipt's `pinned_name`, as in `Receipt.scan`.
        """
        return Scan.of(self._session, table, columns, where, limit, base_only, since, include_replacements, changes)

    def get(self, table: str, *key: Any) -> dict[str, Any] | None:
        """The row that has this primary key, given a value for each key column. It sees every acknowledged write."""
        return self.scan(table)._row_with(key)

    def table_stats(self, table: str) -> TableStats:
        """The table's rows, bytes, files, rate, last write and freshness. It reads no rows."""
        return TableStats.from_reply(self._run(lambda router: router.call({"op": "table_stats", "table": table})))

    def top(self, namespace: str | None = None, *, limit: int = 10) -> Top:
        """The busiest, slowest and stalest tables and namespaces, of one namespace or of all that may be read."""
        call = {"op": "top", "namespaces": None if namespace is None else [namespace], "limit": limit}
        return Top.from_reply(self._run(lambda router: router.call(call)))

    def usage(self, namespace: str | None = None, *, days: int = 1) -> Usage:
        """What one namespace, or each that may be read, holds now and has used on so many days in UTC, up to today."""
        call = {"op": "usage", "namespaces": None if namespace is None else [namespace], "days": days}
        return Usage.from_reply(self._run(lambda router: router.call(call)))

    def status(self) -> dict[str, Any]:
        return self._run(lambda router: router.call({"op": "status"}))

    def close(self) -> None:
        """Waits for the batches of streams that are still open, or raises, and then drops every connection."""
        self._close(flush=True)

    def _close(self, *, flush: bool) -> None:
        with _lock:
            self._closed = True
        if self._current is not None:
            self._current.close(flush=flush)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        self._close(flush=kind is not KeyboardInterrupt)

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle says where the cluster is. It may be saved anywhere, so it never holds the token."""
        settings = self._settings() if self._current is None else self._current.settings
        return _client_of, (",".join(settings.seeds), settings.ca_file, settings.connect_timeout, self._files)


def _client_of(url: str, ca_file: str | None, connect_timeout: float | None, files: FileSource | None = None) -> Client:
    """Copies share a client, which borrows the token of any that this process has used for the same nodes."""
    with _lock:
        used = [client._current.settings for client in list(_clients) if client._current is not None]
        token = next((each.token for each in used if each.token.source and ",".join(each.seeds) == url), None)
        key = url, str(token.source) if token else None, files
        if (copy := _copies.get(key)) is None or copy._closed:
            here = ca_file if ca_file and os.path.exists(ca_file) else None
            copy = Client(url, ca_file=here, connect_timeout=connect_timeout, files=files)
            copy._borrowed = token
            _copies[key] = copy
        return copy


def _renew_lock() -> None:
    global _lock
    _lock = threading.RLock()


_lock = threading.RLock()
_clients: WeakSet[Client] = WeakSet()
_copies: dict[tuple[str, str | None, FileSource | None], Client] = {}
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_renew_lock)

connect = Client

# It reads the environment and starts its thread at first use.
_shared = Client()
stream = _shared.stream
checkpoint = _shared.checkpoint
scan = _shared.scan
get = _shared.get
transaction = _shared.transaction
job = _shared.job
stage = _shared.stage
