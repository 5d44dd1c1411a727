"""The frames of a scan's response, and the batches that they stand for. docs/reading.md describes them."""

import json
import struct
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, Future
from dataclasses import dataclass, field
from typing import TypeAlias

import pyarrow as pa

from .._errors import ErrorCode, TidewaterError
from .._net._session import Session
from .._net._store import FileSource, Unfetched
from . import _parquet

MAGIC = b"PAR1"

_HEAD = struct.Struct(">ci")
_MOST_BYTES_AHEAD = 64 << 20
_MOST_PARTS_AHEAD = 32


class ScanError(TidewaterError):
    """The node ended its response with this failure. The connection did not break."""


class FilesFailed(Exception):
    """A file could not be fetched or decoded here. The scan carries on from the same row, with files from `next`."""

    def __init__(self, next: FileSource) -> None:
        self.next = next


@dataclass(frozen=True)
class Part:
    """A Parquet file, of whose `rows` those from `start` to `end` belong to the scan.

    Without a URL, `data` is the file. With one, the file is `MAGIC`, the URL's `ranges`, and then `data`.
    """

    rows: int
    start: int
    end: int
    url: str | None = field(repr=False)
    ranges: list[tuple[int, int]]
    data: memoryview

    @property
    def num_rows(self) -> int:
        return self.end - self.start

    @property
    def size(self) -> int:
        return len(self.data) + (len(MAGIC) + sum(length for _, length in self.ranges) if self.url else 0)

    def places(self, offset: int, into: memoryview) -> Iterator[tuple[int, memoryview]]:
        """Where the URL has the file's bytes from `offset` on, and the piece of the buffer that each range fills."""
        at = len(MAGIC) - offset
        for stored, length in self.ranges:
            if at + length > 0 and at < len(into):
                yield stored + max(0, -at), into[max(0, at) : at + length]
            at += length


Item: TypeAlias = pa.RecordBatch | Part


class Frames:
    """Only the last frame proves success, so a response that is cut anywhere raises."""

    def __init__(self, read: Callable[[int], bytes]) -> None:
        self._read = read
        self._rows = 0
        self._ended = False
        iceberg = json.loads(self._next(b"S")[1])
        self.schema = pa.ipc.read_schema(pa.py_buffer(self._next(b"A")[1]))
        self.columns = _parquet.Wanted.columns(iceberg, self.schema)

    def next(self) -> Item | None:
        if self._ended:
            return None
        kind, payload = self._next(b"APE")
        if kind == b"E":
            if int.from_bytes(payload) != self._rows:
                raise TidewaterError(ErrorCode.CORRUPT, "the scan's response is damaged: its rows do not add up")
            self._ended = True
            return None
        item = _part_in(payload) if kind == b"P" else pa.ipc.read_record_batch(pa.py_buffer(payload), self.schema)
        self._rows += item.num_rows
        return item

    def _next(self, kinds: bytes) -> tuple[bytes, bytes]:
        kind, length = _HEAD.unpack(self._take(_HEAD.size))
        if length < 0 or kind not in kinds + b"X":
            raise TidewaterError(ErrorCode.CORRUPT, "the scan's response is damaged: it has a misplaced frame")
        payload = self._take(length)
        if kind == b"X":
            raise ScanError.from_reply(json.loads(payload))
        return kind, payload

    def _take(self, size: int) -> bytes:
        if len(data := self._read(size)) < size:
            raise TidewaterError(ErrorCode.UNAVAILABLE, "the scan was cut off: run it again")
        return data


def _part_in(payload: bytes) -> Part:
    end = 4 + int.from_bytes(payload[:4])
    head = json.loads(payload[4:end])
    ranges = [(each["offset"], each["length"]) for each in head["ranges"]]
    return Part(head["rows"], head["from"], head["to"], head.get("url"), ranges, memoryview(payload)[end:])


@dataclass(frozen=True)
class _Fetch:
    part: Part
    file: memoryview
    done: Future[None] | None


class Response:
    """A response's batches in order, with its files fetched ahead and decoded, but for the parts that `keeps` takes."""

    def __init__(self, session: Session, frames: Frames, keeps: Callable[[Frames, Part], bool]) -> None:
        self._session = session
        self._frames = frames
        self._keeps = keeps
        # A failure is raised in its turn, so that the rows before it count as progress.
        self._ahead = deque[Item | _Fetch | TidewaterError | None]()
        self._bytes_ahead = 0
        self._store_answered = False

    def next(self) -> Item | None:
        self._read_ahead()
        if isinstance(fetch := self._ahead[0], _Fetch):
            batches = self._decode(fetch)
            self._bytes_ahead -= len(fetch.file)
            self._ahead.popleft()
            self._ahead.extendleft(reversed(batches))
        if isinstance(item := self._ahead.popleft(), TidewaterError):
            raise item
        return item

    def _read_ahead(self) -> None:
        """Only a URL gains by being read early, and one is mostly followed by more."""
        while not self._ahead or (
            isinstance(last := self._ahead[-1], _Fetch)
            and last.part.url
            and self._bytes_ahead < _MOST_BYTES_AHEAD
            and len(self._ahead) < _MOST_PARTS_AHEAD
        ):
            try:
                item = self._frames.next()
                decoded_here = isinstance(item, Part) and not self._keeps(self._frames, item)
                self._ahead.append(self._start(item) if decoded_here else item)  # type: ignore[arg-type]
            except TidewaterError as failure:
                self._ahead.append(failure)

    def _start(self, part: Part) -> _Fetch:
        self._bytes_ahead += part.size
        if (url := part.url) is None:
            return _Fetch(part, part.data, None)
        file = memoryview(pa.allocate_buffer(part.size)).cast("B")
        file[: len(MAGIC)], file[-len(part.data) :] = MAGIC, part.data
        return _Fetch(part, file, self._session.submit(lambda: self._session.store.fill(url, part.places(0, file))))

    def _decode(self, fetch: _Fetch) -> list[pa.RecordBatch]:
        if fetch.done is not None:
            self._await(fetch.done)
        schema, part = self._frames.schema, fetch.part
        try:
            batches = _parquet.decode(fetch.file, self._frames.columns, schema, from_store=part.url is not None)
            rows = pa.Table.from_batches(batches, schema)
        except (pa.ArrowException, OSError) as undecodable:
            # Arrow raises only plain ones, so a TimeoutError is a signal handler's.
            if isinstance(undecodable, OSError) and type(undecodable) is not OSError:
                raise
            # The node reads the file for itself, and so can say whether it is damaged.
            raise FilesFailed("off") from undecodable
        if rows.num_rows != part.rows:
            raise FilesFailed("off")
        return list(rows[part.start : part.end].to_batches())

    def _await(self, fetched: Future[None]) -> None:
        try:
            fetched.result()
            self._store_answered = True
        except CancelledError:
            raise TidewaterError(ErrorCode.UNAVAILABLE, "the client is closed") from None
        except Unfetched as failure:
            # A store that has answered for this response is given new URLs, since these may only have expired.
            if not self._store_answered:
                self._session.store.leave_alone()
            raise FilesFailed("store" if self._store_answered else "node") from failure

    def close(self) -> None:
        while self._ahead:
            if isinstance(fetch := self._ahead.pop(), _Fetch) and fetch.done is not None:
                fetch.done.cancel()
