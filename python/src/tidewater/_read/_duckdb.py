"""A receipt as a DuckDB relation over its Parquet files. A query fetches only the column chunks that it reads."""

import io
import os
import threading
from bisect import bisect_right
from collections.abc import Callable
from datetime import UTC, datetime
from functools import cached_property, partial
from tempfile import TemporaryFile
from typing import Any
from uuid import uuid4
from weakref import WeakValueDictionary, finalize

import duckdb
import fsspec
import pyarrow as pa

from .._errors import ErrorCode, TidewaterError
from .._net._protocol import Message
from .._net._session import Session
from .._net._store import FileSource, Unfetched
from . import _parquet
from ._pages import Chunk, chunks_of
from ._readers import LastRead, in_duckdb, quoted
from ._response import MAGIC, Frames, Part
from ._scan import Reading

_PROTOCOL = "tidewater"

# DuckDB guesses at a footer's length. With this much before the footer, its guess fetches no column.
_PADDING_BYTES = 256 << 10


def relation_of(
    session: Session, table: str, request: Message, connection: duckdb.DuckDBPyConnection | None, last_read: LastRead
) -> duckdb.DuckDBPyRelation:
    reading = Reading(session, table, request, _suits_duckdb)
    disk, names, batches, position = _Disk(), [], [], 0
    files: list[_File] = []
    for item in reading:
        if isinstance(item, Part):
            files.append(_File(session, disk, item, partial(reading.part_at, position), last_read))
            names.append(f"{_PROTOCOL}://{uuid4().hex}")
            _files[names[-1]] = files[-1]
        else:
            batches.append(item)
        position += item.num_rows
    db = connection or duckdb.default_connection()
    others = pa.Table.from_batches(batches, reading.schema)
    if not files:
        last_read.ended = True
        return in_duckdb(others, db)
    # DuckDB holds the table for as long as any relation or view uses it, and so the files last just as long.
    finalize(others, files.clear).atexit = False  # type: ignore[misc]
    with _registering:
        if not db.filesystem_is_registered(_PROTOCOL):
            db.register_filesystem(_FileSystem())
    stored = db.read_parquet(names, hive_partitioning=False).project(", ".join(quoted(reading.schema)))
    return stored.union(in_duckdb(others, db) if batches else db.from_arrow(others).limit(0))


def _suits_duckdb(frames: Frames, part: Part) -> bool:
    """Any other file is decoded by the client's own rules."""
    stored = _parquet.open_file(part.data).schema_arrow
    return part.num_rows == part.rows and _parquet.are_stored_as(frames.columns, stored)


class _Disk:
    """One relation's files, side by side in a sparse temporary file."""

    def __init__(self) -> None:
        self._end = 0
        self._lock = threading.Lock()

    @cached_property
    def _file(self) -> io.BufferedRandom:
        file = TemporaryFile(prefix="tidewater-duckdb")  # noqa: SIM115
        finalize(self, file.close).atexit = False  # type: ignore[misc]
        return file

    def reserve(self, size: int) -> int:
        self._end += size
        return self._end - size

    def write(self, offset: int, data: bytes | memoryview) -> None:
        with self._lock:
            self._file.seek(offset)
            self._file.write(data)

    def read(self, offset: int, size: int) -> bytes:
        with self._lock:
            self._file.seek(offset)
            return self._file.read(size)


class _File:
    """A part's file. Each column chunk is fetched and checked once, when it is first read. Thread-safe."""

    def __init__(
        self, session: Session, disk: _Disk, part: Part, again: Callable[[FileSource], Part], last_read: LastRead
    ) -> None:
        self.size = part.size + _PADDING_BYTES
        self._session = session
        self._disk = disk
        self._again = again
        self._last_read = last_read
        self._lock = threading.Lock()
        self._start = disk.reserve(self.size)
        self._chunks = _chunks_in(part)
        self._unread = set(range(len(self._chunks)))
        self._remote = part if part.url else None
        footer = part.size - self._chunks[-1].stop
        disk.write(self._start, part.data[:-footer] or MAGIC)
        disk.write(self._start + self.size - footer, part.data[-footer:])

    def open(self) -> "_Opened":
        with self._lock:
            self._last_read.opened_in_duckdb += 1
        return _Opened(self)

    def read(self, start: int, end: int) -> bytes:
        self._session.check_may_wait()
        first = bisect_right(self._chunks, start, key=lambda chunk: chunk.stop)
        last = bisect_right(self._chunks, end - 1, key=lambda chunk: chunk.start)
        with self._lock, self._last_read:
            if wanted := sorted(self._unread.intersection(range(first, last))):
                self._load(self._chunks[wanted[0] : wanted[-1] + 1])
                self._unread.difference_update(wanted)
        return self._disk.read(self._start + start, max(0, min(end, self.size) - start))

    def _load(self, chunks: list[Chunk]) -> None:
        start, size = chunks[0].start, chunks[-1].stop - chunks[0].start
        fetched = self._fetch(start, size)
        data = fetched or memoryview(self._disk.read(self._start + start, size))
        pages = [(chunk, data[chunk.start - start : chunk.stop - start]) for chunk in chunks]
        if not all(chunk.is_sound(own, checksums=True) for chunk, own in pages):
            raise TidewaterError(ErrorCode.CORRUPT, "a page of the table fails its checksum: run `tidewater verify`")
        if fetched and any(chunk.has_two_readings(own) for chunk, own in pages):
            self._remote = self._again("node")
            self._load(chunks)

    def _fetch(self, start: int, size: int) -> memoryview | None:
        """Nothing if the whole file is on the disk. A URL may have expired, so a new one is tried before the node."""
        store, data, renewed = self._session.store, memoryview(pa.allocate_buffer(size)).cast("B"), False
        while (part := self._remote) is not None and part.url:
            try:
                if store.source == "store":
                    self._session.run(partial(store.fill, part.url, part.places(start, data)))
                    self._disk.write(self._start + start, data)
                    return data
            except Unfetched:
                if renewed:
                    store.leave_alone()
            self._remote, renewed = self._again(store.source), True
        if part is not None:
            for mine, theirs in zip(self._chunks, _chunks_in(part), strict=True):
                self._disk.write(self._start + mine.start, part.data[theirs.start : theirs.stop])
            self._remote = None
        return None


def _chunks_in(part: Part) -> list[Chunk]:
    return chunks_of(_parquet.open_file(part.data).metadata)


class _Opened(io.RawIOBase):
    def __init__(self, file: _File) -> None:
        self._file = file
        self._at = 0

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self._file.size)[whence]
        return self._at

    def read(self, size: int = -1) -> bytes:
        data = self._file.read(self._at, self._at + size if size >= 0 else self._file.size)
        self._at += len(data)
        return data


class _FileSystem(fsspec.AbstractFileSystem):  # type: ignore[misc]
    protocol = _PROTOCOL

    def info(self, path: str, **_: Any) -> dict[str, Any]:
        return {"name": path, "size": _files[self.unstrip_protocol(path)].size, "type": "file"}

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(0, UTC)

    def _open(self, path: str, **_: Any) -> _Opened:
        return _files[self.unstrip_protocol(path)].open()


_files: WeakValueDictionary[str, _File] = WeakValueDictionary()
_registering = threading.Lock()
