"""Stages any number of rows as one part, and holds a few batches of them at a time."""

import re
import uuid
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from functools import partial
from itertools import chain, groupby, islice
from operator import itemgetter
from typing import Any, NamedTuple, Self

import pyarrow as pa

from .._errors import ErrorCode, TidewaterError
from .._net._protocol import Message
from .._net._session import Session
from .._tables import Table
from .._unbroken import unbroken
from .._values._batches import Batch, divide, encode, least_bytes, stream_of
from .._values._fitting import Fitter, OnRejected
from .._values._frames import exports_arrow, is_series_of_objects, named_levels_of
from .._values._iterables import named_values
from .._values._lookahead import Lookahead
from ._gaining import WriterColumns

# Each batch becomes data files of its own. Rows up to this size need no part: they go with their commit.
BATCH_BYTES = 8 << 20
_BATCHES_AT_ONCE = 8

# Each piece repeats the schema, so many small ones are joined as they gather.
_MOST_PIECES = 256
_FIRST_DICTS, _MOST_DICTS = 100, 50_000

_TEXT = re.compile(r"([0-9a-f-]{36})\.([1-9][0-9]{0,8})")

# No node checks a part without rows. So all have one text, which a mistyped part cannot become.
_EMPTY = "empty"


class Part(NamedTuple):
    id: str
    batches: int

    @classmethod
    def parse(cls, text: str) -> Self:
        if isinstance(text, str) and text.strip() == _EMPTY:
            return cls(_EMPTY, 0)
        if not isinstance(text, str) or not (fields := _TEXT.fullmatch(text.strip())):
            why = f"{text!r:.100} is not a part: give the text that staging returned"
            raise TidewaterError(ErrorCode.BAD_REQUEST, why)
        return cls(fields[1], int(fields[2]))

    def __str__(self) -> str:
        return f"{self.id}.{self.batches}" if self.batches else _EMPTY


def _draw_id() -> str:
    """A UUID with the mark which says that its last eight digits are kept for a stamp (docs/connection.md)."""
    drawn = str(uuid.uuid4())
    return f"{drawn[:13]}-8e57-f{drawn[20:28]}00000000"


def start(session: Session, call: Message) -> Callable[[], Message]:
    """Sends a call, and gives a function that waits for its reply."""

    async def send() -> Message:
        return await session.router.call(call)

    return session.start(send)


def fitter_for(session: Session, table: Table, on_rejected: OnRejected | None) -> Fitter:
    return WriterColumns(table, partial(start, session), on_rejected, session.settings.cut_nanoseconds).fitter


class PartWriter:
    """For one thread at a time. `token` is that of the only holder who may commit the part, or 0."""

    def __init__(self, session: Session, table: Table, fitter: Fitter, token: int) -> None:
        self.table = table
        self.rows = 0
        self.batches = 0
        # It rises before each change, so an append that fails and leaves it alone has done no harm.
        self.changes = 0
        self._session = session
        self._fitter = fitter.latest
        self._id = _draw_id()
        # Those of the batches that are staged so far. A node below level 5 gives none.
        self._stamps: list[int | None] = []
        self._append = table.call("append", 0) | {"token": token, "offset": 0, "schema_id": table.schema_id}
        self._held: list[Batch] = []
        self._weight = 0
        self._under_way: deque[Callable[[], Message]] = deque()

    def append(self, rows: Any) -> None:
        """Each piece is encoded at once, since a table may share memory with arrays that the job changes later."""
        for fitted in self._fit(rows):
            if self._fitter is not self._fitter.latest:
                fitted = (latest := self._fitter.latest).moved_here(fitted)
                self.changes += 1
                self.send_held()
                self._fitter = latest
            for piece in divide(fitted) if fitted.num_rows else ():
                batch = next(encode(piece, divisible=False))
                weight = max(len(batch.rows), least_bytes(piece))
                self.changes += 1
                self.rows += piece.num_rows
                if self._weight + weight > BATCH_BYTES:
                    self.send_held()
                self._held.append(batch)
                self._weight += weight
                if len(self._held) == _MOST_PIECES:
                    self._join_held()

    def finish(self) -> Part:
        """Waits until every row is staged."""
        self.send_held()
        while self._under_way:
            self._await_oldest()
        stamps = [each for each in self._stamps if each is not None]
        stamp = sum(stamps) % 2**32 if len(stamps) == self.batches else 0
        return Part(f"{self._id[:-8]}{stamp:08x}", self.batches)

    def _await_oldest(self) -> None:
        self._stamps.append(self._under_way.popleft()().get("stamp"))

    def call_with_held(self, purpose: str, name: str, sequence: int, cursor: str | None) -> Message:
        """The append that carries the rows which have not been sent."""
        if len(self._held) > 1:
            self._join_held()
        rows = self._held.pop().rows if self._held else b""
        self._weight = 0
        fields = {"purpose": purpose, "stream": name, "sequence": sequence, "cursor": cursor}
        if self._fitter.later_id is not None:
            fields["schema_id"] = self._fitter.later_id
        return self._append | fields | {"format": "arrow", "rows": rows}

    def send_held(self) -> None:
        if self._held:
            if len(self._under_way) == _BATCHES_AT_ONCE:
                self._await_oldest()
            self._under_way.append(start(self._session, self.call_with_held("part", self._id, self.batches, None)))
            self.batches += 1

    def _join_held(self) -> None:
        whole = self._fitter.joined([pa.ipc.open_stream(pa.py_buffer(each.rows)).read_all() for each in self._held])
        self._held = [Batch(stream_of(whole), whole.num_rows)]
        self._weight = max(len(self._held[0].rows), least_bytes(whole))

    def _fit(self, rows: Any) -> Iterator[pa.Table]:
        """What is not in memory yet, such as a reader or a generator, is read a little at a time.

        All is done in generators, since `map` or `groupby` would take a handler's StopIteration for an end.
        """
        if exports_arrow(rows) and not _is_series_of_frames(rows):
            for piece in [rows] if _is_in_memory(rows) else _tables_of(rows):
                yield self._fitter.fit(piece)
            return
        are_dicts = isinstance(rows, list | tuple) and not any(_is_frame(each) for each in rows)
        if isinstance(rows, Iterable) and not isinstance(rows, Mapping | str | bytes) and not are_dicts:
            for _, alike in groupby(((_is_frame(each), each) for each in rows), itemgetter(0)):
                yield from self._fit_each(Lookahead((each for _, each in alike), 2 * BATCH_BYTES))
        else:
            yield self._fitter.fit(rows)

    def _fit_each(self, items: Lookahead) -> Iterator[pa.Table]:
        count, before = _FIRST_DICTS, 0
        for first in items:
            if _is_frame(first):
                yield from self._fit(first)
                continue
            try:
                fitted = self._fitter.fit(chain([first], islice(items, count - 1)), items)
            except TidewaterError as refusal:
                if before and refusal.code is ErrorCode.BAD_ROWS:
                    raise TidewaterError(refusal.code, f"after the first {before:,} rows, {refusal.message}") from None
                raise
            yield fitted
            before += count
            count = max(1, min(_MOST_DICTS, 4 * count, count * BATCH_BYTES // 4 // max(1, fitted.nbytes)))


def _is_frame(item: Any) -> bool:
    """A pandas Series exports Arrow too, but one that is indexed by names is a row."""
    return exports_arrow(item) and named_values(item) is None


def _is_series_of_frames(rows: Any) -> bool:
    """Reading it frame by frame would lose a named index."""
    return is_series_of_objects(rows) and all(_is_frame(each) for each in rows) and not named_levels_of(rows)


def _is_in_memory(rows: Any) -> bool:
    libraries = {kind.__module__.partition(".")[0] for kind in type(rows).__mro__}
    return bool(libraries & {"pyarrow", "pandas", "polars"}) and hasattr(rows, "__len__")


@unbroken
def _tables_of(stream: Any) -> Generator[pa.Table]:
    reader = stream if isinstance(stream, pa.RecordBatchReader) else pa.RecordBatchReader.from_stream(stream)
    batches, size = [], 0
    for batch in reader:
        batches.append(batch)
        size += batch.nbytes
        if size >= BATCH_BYTES // 4 or len(batches) == _MOST_PIECES:
            yield pa.Table.from_batches(batches, reader.schema)
            batches, size = [], 0
    yield pa.Table.from_batches(batches, reader.schema)
