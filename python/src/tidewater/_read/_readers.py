"""What Arrow is given to read a scan's batches from."""

import atexit
import os
import threading
import time
from collections.abc import Iterator
from functools import partial
from itertools import chain, repeat, takewhile
from operator import is_not
from typing import TYPE_CHECKING, Self

import pyarrow as pa

from .._errors import ErrorCode, TidewaterError

if TYPE_CHECKING:
    import duckdb

_LONGEST_LAST_READ = 30.0

# A library's thread enters Python a few more times to let go of a reader, and nothing tells when it has done so.
_LETTING_GO = 1.0


def in_duckdb(table: pa.Table, connection: "duckdb.DuckDBPyConnection | None") -> "duckdb.DuckDBPyRelation":
    import duckdb

    # DuckDB would hand its filters to pyarrow, which judges NaN and -0.0 otherwise and leaves their rows out.
    # No optimizer may move a filter past a volatile expression, so this one keeps them all in DuckDB.
    columns = ", ".join(f"case when random() >= 0 then {name} end as {name}" for name in quoted(table.schema))
    return duckdb.from_arrow(table, connection=connection).project(columns)


def quoted(schema: pa.Schema) -> list[str]:
    return ['"' + name.replace('"', '""') + '"' for name in schema.names]


class LastRead:
    """How far a scan has been read, which tells a job whether it may move past the scan's rows.

    `failed` is about the last read. `ended` says that some read has given its last row. `opened_in_duckdb` grows with
    each query that uses the scan's files.
    """

    def __init__(self) -> None:
        self.failed = self.ended = False
        self.opened_in_duckdb = 0

    def begun(self) -> Self:
        self.failed = False
        return self

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        self.failed |= kind is not None


class AllOrFailure:
    """A generator that has raised, or was interrupted, would end cleanly when it is read on."""

    def __init__(self, batches: Iterator[pa.RecordBatch], last_read: LastRead) -> None:
        self._batches = batches
        self._last_read = last_read
        self._failure: TidewaterError | None = None

    def __iter__(self) -> Iterator[pa.RecordBatch]:
        """Each step is a generator of its own, since a signal handler's StopIteration in a `__next__` is an end."""
        return takewhile(partial(is_not, None), chain.from_iterable(map(AllOrFailure._step, repeat(self))))

    def _step(self) -> Iterator[pa.RecordBatch | None]:
        yield self._next()

    def _next(self) -> pa.RecordBatch | None:
        if not isinstance(threading.current_thread(), threading._DummyThread):
            return self._take()
        try:
            _ahead.reading.add(self)
            if _ahead.stopped:
                self._failure = TidewaterError(ErrorCode.UNAVAILABLE, "the process is ending")
            return self._take()
        finally:
            _ahead.last_read = time.monotonic()
            _ahead.reading.discard(self)

    def _take(self) -> pa.RecordBatch | None:
        if self._failure is not None:
            raise TidewaterError(self._failure.code, self._failure.message)
        self._failure = TidewaterError(ErrorCode.UNAVAILABLE, "the scan was interrupted: run it again")
        try:
            with self._last_read:
                batch = next(self._batches, None)
        except TidewaterError as failure:
            self._failure = failure
            raise
        self._failure = None
        self._last_read.ended |= batch is None
        return batch


class _ReadAhead:
    """Threads that are not Python's read on after a query has ended, as Arrow's do for DuckDB.

    One that is in Python when the interpreter ends never comes out, and its library then waits for it for ever.
    """

    def __init__(self) -> None:
        self.reading: set[AllOrFailure] = set()
        self.last_read = float("-inf")
        self.stopped = False

    def stop(self) -> None:
        self.stopped = True
        deadline = time.monotonic() + _LONGEST_LAST_READ
        while (now := time.monotonic()) < deadline and (self.reading or now < self.last_read + _LETTING_GO):
            time.sleep(0.01)
        # Exit handlers that come later may read too.
        self.stopped = False


_ahead = _ReadAhead()
atexit.register(_ahead.stop)

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_ahead.reading.clear)
