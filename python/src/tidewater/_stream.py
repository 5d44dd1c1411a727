"""A job's side of a stream."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from types import TracebackType
from typing import Self

import pyarrow as pa

from ._batches import OnRejected, Rows, encode
from ._errors import ErrorCode, TidewaterError
from ._pipeline import Pipeline

_MAX_CURSOR_BYTES = 16 << 10


class Stream:
    """Appends batches exactly once and in order, each atomic with its cursor. Thread-safe.

    A stream that fails, by being fenced for instance, stays failed: only the job may decide to open it again, and the
    cursor that it gets then says where to resume.
    """

    def __init__(
        self,
        pipeline: Pipeline,
        on_loop: Callable[[Callable[[], None]], None],
        buffer_bytes: int,
        on_rejected: OnRejected | None,
    ) -> None:
        self._pipeline = pipeline
        self._on_loop = on_loop
        self._buffer_bytes = buffer_bytes
        self._on_rejected = on_rejected
        self._changed = threading.Condition()
        self._next_offset: int = pipeline.opened["next_offset"]
        self._cursor: str | None = pipeline.opened.get("cursor")
        self._buffered = 0
        self._closed = False
        self._failure: TidewaterError | None = None

    @property
    def schema(self) -> pa.Schema:
        """The schema when the stream was opened. It stays valid for this writer however the table changes."""
        return self._pipeline.table.schema

    @property
    def cursor(self) -> str | None:
        """The newest stored cursor. Just after opening, it says where to resume; it is None for a new stream."""
        return self._cursor

    @property
    def next_offset(self) -> int:
        return self._next_offset

    def append(self, rows: Rows = (), *, cursor: str | None = None) -> Future[int]:
        """Queues a batch, waiting only while the buffer is full. Without rows it moves only the cursor.

        The future gives the offset after the batch once it is durable. It can be ignored, because `close` raises if
        any batch failed. If this method refuses the rows, none of them was queued.

        Rows past the 32 MiB of one batch go in as several, each visible once it is stored. They cannot have a cursor,
        since no one cursor would be true of a part of them.
        """
        if not isinstance(cursor, str | None):
            raise TypeError(f"a cursor is text, not {type(cursor).__name__}")
        if cursor is not None and len(cursor.encode()) > _MAX_CURSOR_BYTES:
            raise TidewaterError(ErrorCode.LIMIT_EXCEEDED, f"a cursor holds at most {_MAX_CURSOR_BYTES} bytes")
        batches = encode(rows, self.schema, self._on_rejected, divisible=cursor is None)
        return [self._queue(encoded, count, cursor) for encoded, count in batches][-1]

    def _queue(self, encoded: bytes, count: int, cursor: str | None) -> Future[int]:
        acknowledged: Future[int] = Future()
        acknowledged.set_running_or_notify_cancel()
        with self._changed:
            self._changed.wait_for(lambda: self._buffered < self._buffer_bytes)
            self._raise_failure()
            if self._closed:
                raise TidewaterError(ErrorCode.BAD_REQUEST, "the stream is closed")
            on_outcome = partial(self._settled, acknowledged, self._next_offset + count, len(encoded), cursor)
            self._on_loop(partial(self._pipeline.submit, encoded, count, cursor, on_outcome))
            self._next_offset += count
            self._buffered += len(encoded)
        return acknowledged

    def _settled(
        self, acknowledged: Future[int], offset: int, size: int, cursor: str | None, failure: TidewaterError | None
    ) -> None:
        with self._changed:
            self._buffered -= size
            self._failure = self._failure or failure
            if failure is None and cursor is not None:
                self._cursor = cursor
            self._changed.notify_all()
        if failure is None:
            acknowledged.set_result(offset)
        else:
            acknowledged.set_exception(failure)

    def _raise_failure(self) -> None:
        if self._failure is not None:
            raise TidewaterError(self._failure.code, self._failure.message)

    def flush(self) -> int:
        """Waits until every batch is durable, and returns the next offset."""
        with self._changed:
            self._changed.wait_for(lambda: self._buffered == 0)
            self._raise_failure()
            return self._next_offset

    def close(self) -> None:
        """Waits for every acknowledgement, or raises."""
        self._closed = True
        self.flush()

    def abandon(self) -> None:
        """Stops at once. Batches that were not acknowledged fail, though a first part of them may be stored."""
        self._closed = True
        cause = TidewaterError(ErrorCode.UNAVAILABLE, "the stream was abandoned before the batch was acknowledged")
        self._on_loop(partial(self._pipeline.fail, cause))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type[BaseException] | None, error: BaseException | None, _: TracebackType | None) -> None:
        # Ctrl-C must work while the cluster is down, and the cursor makes stopping safe.
        if isinstance(error, KeyboardInterrupt):
            self.abandon()
        else:
            self.close()
