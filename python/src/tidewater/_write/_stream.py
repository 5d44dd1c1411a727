"""A job's side of a stream."""

import os
import sys
from concurrent.futures import Future
from types import TracebackType
from typing import Self

import pyarrow as pa

from .._errors import ErrorCode, TidewaterError
from .._values._batches import encode
from .._values._fitting import Fitter, Rows
from .._values._small_frames import as_dicts
from . import _exits
from ._markers import Keys, markers
from ._outbox import Outbox

_MAX_CURSOR_BYTES = 16 << 10


def check_cursor(cursor: str | None) -> None:
    if not isinstance(cursor, str | None):
        raise TypeError(f"a cursor is text, not {type(cursor).__name__}")
    if cursor is not None and len(cursor.encode()) > _MAX_CURSOR_BYTES:
        raise TidewaterError(ErrorCode.LIMIT_EXCEEDED, f"a cursor holds at most {_MAX_CURSOR_BYTES} bytes")


class Stream:
    """Appends batches exactly once and in order, each atomic with its cursor. Thread-safe.

    A stream that fails, by being fenced for instance, stays failed: only the job may decide to open it again, and the
    cursor that it gets then says where to resume. Unless the job reads that cursor or calls `abandon`, the process
    exits with status 1, even if the error was caught.
    """

    def __init__(self, outbox: Outbox, fitter: Fitter) -> None:
        self._outbox = outbox
        self._fitter = fitter
        self._process = os.getpid()
        self._in_block = False

    @property
    def schema(self) -> pa.Schema:
        """The schema when the stream was opened, or last brought columns."""
        return self._fitter.latest.schema

    @property
    def cursor(self) -> str | None:
        """The newest stored cursor. Just after opening, it says where to resume; it is None for a new stream."""
        self._outbox.settle_earlier_writers()
        return self._outbox.cursor

    @property
    def next_offset(self) -> int:
        self._outbox.settle_earlier_writers()
        return self._outbox.next_offset

    def append(self, rows: Rows = (), *, cursor: str | None = None) -> Future[int]:
        """Queues a batch. It waits while the buffer is full, and for a node to convert values of other types.

        Without rows it moves only the cursor. The future gives the offset after the batch once it is durable. It can be
        ignored, because `close` raises if any batch failed. If this method refuses the rows, none of them was queued.

        Rows past the 32 MiB of one batch go in as several, each visible once it is stored. They cannot have a cursor,
        since no one cursor would be true of a part of them.

        If a signal handler raises in here, a batch is queued whole or not at all, and `next_offset` says which. Rows
        that were going in as several batches fail the stream.
        """
        if sys.is_finalizing():
            _exits.fail(f"rows were appended to {self._outbox.name} after Python had stopped its threads")
        self._check_process()
        acknowledged = self._outbox.attempt(lambda: self._take(rows, cursor))
        if self._outbox.loop.in_callback():
            _exits.note_append_in_callback(self._outbox)
        elif _exits.is_ending():
            self._outbox.flush(self._outbox.loop.patience)
        elif not self._in_block and _exits.in_pool_worker():
            self._outbox.flush()
        return acknowledged

    def delete_keys(self, keys: Keys, *, cursor: str | None = None) -> Future[int]:
        """Deletes rows of a table with a primary key, in order with the stream's appends.

        `keys` is a frame or a list. Each key is a dict, a tuple in the key's order, or the value of its only column.
        If the table has a version column, each also needs a version, which comes last in a tuple.
        """
        return self.append(markers(self._outbox.definition, keys), cursor=cursor)

    def _take(self, rows: Rows, cursor: str | None) -> Future[int]:
        check_cursor(cursor)
        self._outbox.check_open()
        dicts = rows if isinstance(rows, list | tuple) else as_dicts(rows)
        fitter = self._fitter.latest
        if dicts is not None and (few := fitter.encoder.encode(dicts)) is not None:
            return self._outbox.put(few if fitter.later_id is None else few._replace(schema_id=fitter.later_id), cursor)
        fitted, latest = fitter.narrowed_to(rows).fit(rows), fitter.latest
        return self._put(fitted if latest is fitter else latest.moved_here(fitted), latest.later_id, cursor)

    def _put(self, rows: pa.Table, schema_id: int | None, cursor: str | None) -> Future[int]:
        in_parts = False
        try:
            for batch in encode(rows, divisible=cursor is None):
                in_parts = batch.length < rows.num_rows
                acknowledged = self._outbox.put(batch._replace(schema_id=schema_id), cursor)
        except BaseException:
            if in_parts:
                why = f"an append to {self._outbox.name} was interrupted, and only its first rows may be stored"
                self._outbox.cut_short(
                    TidewaterError(ErrorCode.UNAVAILABLE, f"{why}: open it again and see next_offset")
                )
            raise
        return acknowledged

    def flush(self) -> int:
        """Waits until every batch so far is durable, and returns the offset after them."""
        self._check_process()
        return self._outbox.flush()

    def close(self) -> None:
        """Waits for every acknowledgement, or raises. A forked child leaves the batches to its parent."""
        self._close(None)

    def abandon(self) -> None:
        """Stops at once, and accepts the loss of the batches that were not acknowledged.

        A first part of them may be stored. The process can then exit with status 0. Closing the stream afterwards does
        not raise a failure that has been raised already, so this can be called inside a `with` block.
        """
        if self._process == os.getpid():
            self._outbox.abandon()

    def _close(self, patience: float | None) -> None:
        if self._process == os.getpid() and not self._outbox.is_given_up:
            self._outbox.closed = True
            self._outbox.flush(patience)

    def _check_process(self) -> None:
        if self._process != os.getpid():
            raise TidewaterError(ErrorCode.BAD_REQUEST, "a stream cannot be used after a fork: open another")

    def __enter__(self) -> Self:
        self._in_block = True
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, _: TracebackType | None) -> None:
        # Ctrl-C and `sys.exit` must work while the cluster is down, and the cursor makes stopping safe.
        if not isinstance(error, KeyboardInterrupt):
            self._close(self._outbox.loop.patience if isinstance(error, SystemExit) else None)
        elif self._process == os.getpid():
            self._outbox.interrupt()
