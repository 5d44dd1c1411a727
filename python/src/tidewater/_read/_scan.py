"""Streams a scan's response. One that is refused or breaks midway carries on at another node."""

import asyncio
import io
import json
import time
from collections.abc import Callable, Coroutine, Generator
from contextlib import closing, suppress
from functools import partial
from random import Random
from typing import Any, Self, TypeVar
from urllib.parse import quote

import aiohttp
import pyarrow as pa
import pyarrow.compute as pc

from .._errors import ErrorCode, TidewaterError
from .._net._cluster import RouteTable
from .._net._http import READ_BYTES, connection_faults
from .._net._protocol import ROUTES, Message, position_of
from .._net._session import Session
from .._net._store import FileSource
from .._net._timing import RETRY
from .._net._wire import as_json
from .._tables import Tables
from .._unbroken import unbroken
from ._held import HeldRows
from ._parquet import begin_with, fit_in_order
from ._readers import AllOrFailure, LastRead
from ._response import FilesFailed, Frames, Item, Part, Response, ScanError

T = TypeVar("T")

_LIFE_CHECK = 2.0

# A file that cannot be read breaks every response at the same place. A broken connection is always tried again.
_MOST_FRUITLESS_BREAKS = 5

# A node sends rows, and no file, under a lower limit.
_ROWS_ASKED_AGAIN = 1 << 16


class _Download(io.RawIOBase):
    def __init__(self, session: Session, address: str, servers: list[str], response: aiohttp.ClientResponse) -> None:
        self._session = session
        self._address = address
        self._servers = servers
        self._response = response
        self.token = response.headers.get("Tidewater-Resume", "")
        self.table_id = response.headers.get("Tidewater-Table-Id")

    @classmethod
    async def begin(cls, session: Session, table: str, request: Message, query: str = "", failures: int = 0) -> Self:
        path = f"/v1/tables/{quote(table, safe='')}/scan{query}"
        while True:
            node = _choose(table, await session.router.call(ROUTES), failures)
            try:
                if node is not None:
                    address, servers = await session.router.shortcuts.way_to(node)
                    post = session.http.post(address, path, as_json(request))
                    return cls(session, address, servers, await _while_alive(session, servers, post))
            except TidewaterError as refusal:
                if not refusal.code.retryable:
                    raise
            failures += 1
            await asyncio.sleep(RETRY.after(failures, session.router.random))

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        chunk = self._session.run(lambda: _while_alive(self._session, self._servers, self._read(len(buffer))))
        buffer[: len(chunk)] = chunk
        return len(chunk)

    async def _read(self, most: int) -> bytes:
        with connection_faults(self._address):
            return await self._response.content.read(most)

    def close(self) -> None:
        if not self.closed:
            with suppress(TidewaterError):
                self._session.post(self._response.close)
        super().close()


class _Reply(io.BytesIO):
    """A small scan comes whole in a call's reply, which needs no new connection."""

    def __init__(self, reply: Message) -> None:
        super().__init__(reply["rows"])
        self.token: str = reply["resume"]
        self.table_id: str = reply["table_id"]


async def _reply_to(session: Session, call: Message) -> Message:
    return await session.router.call(call)


def _choose(table: str, reply: Message, failures: int) -> str | None:
    """Any node can serve a scan, but the home's owner has the newest rows at hand."""
    routes = RouteTable()
    routes.learn_all(reply["routes"])
    owner = routes.owner_of(position_of(table.partition("@")[0]))
    nodes: list[str] = reply["nodes"]
    return owner if (owner and not failures) or not nodes else nodes[failures % len(nodes)]


async def _while_alive(session: Session, servers: list[str], step: Coroutine[Any, Any, T]) -> T:
    """A scan may rightly be silent for minutes, so it has no timeout. Other nodes say whether its node is alive."""
    task = asyncio.create_task(step)
    try:
        while True:
            await asyncio.wait([task], timeout=_LIFE_CHECK)
            if task.done():
                return task.result()
            if gone := set(servers).difference((await session.router.call(ROUTES))["nodes"]):
                raise TidewaterError(ErrorCode.UNAVAILABLE, f"{min(gone)} stopped during the scan")
    finally:
        task.cancel()


class Reading:
    """A response has the rows that are not in the base table, an empty batch, and then the base table's rows.

    Only those can be asked for again from the middle. So the first are held back, and a break among them starts afresh.
    Files that `keeps` takes are given as they are, and all else as batches.
    """

    def __init__(
        self,
        session: Session,
        table: str,
        request: Message,
        keeps: Callable[[Frames, Part], bool] = lambda frames, part: False,
        resumed: tuple[str | None, int, FileSource] | None = None,
        may_call: bool = True,
    ) -> None:
        self._session = session
        self._table = table
        self._request = request | {"format": "arrow_frames"}
        self._keeps = keeps
        self._breaks = self._fruitless_breaks = self._failures = 0
        self._token, self._base_rows, self._files = resumed or (None, 0, session.store.source)
        self._may_start_afresh = True
        self._may_call = may_call and bool(request["base_only"]) and resumed is None and self._files != "off"
        self.schema = self._open()
        self._first_columns = self._columns
        self._table_id = self._download.table_id

    @unbroken
    def __iter__(self) -> Generator[Item]:
        held = HeldRows(self.schema)
        try:
            while True:
                try:
                    item = self._response.next()
                except (TidewaterError, FilesFailed) as fault:
                    self._reopen(fault)
                    if self._token is None:
                        held.clear()
                    continue
                if item is None:
                    break
                if not isinstance(item, Part) and item.schema != self.schema:
                    item = self._in_first_schema(item)
                if self._token is not None:
                    self._base_rows += item.num_rows
                    self._fruitless_breaks = self._failures = 0
                    yield item
                elif not item.num_rows:
                    self._token = self._download.token
                else:
                    held.add(item)
                    while held.overflows:
                        self._may_start_afresh = False
                        yield held.take()
            self._close()
            while held:
                yield held.take()
        finally:
            self._close()
            held.clear()

    def part_at(self, position: int, files: FileSource) -> Part:
        """Asks again for the part that began after so many of the base table's rows."""
        request = self._request | {"limit": position + _ROWS_ASKED_AGAIN}
        again = Reading(self._session, self._table, request, lambda frames, part: True, (self._token, position, files))
        with closing(iter(again)) as items:
            if not isinstance(part := next(items, None), Part):
                raise TidewaterError(ErrorCode.UNAVAILABLE, f"the files of {self._table} have changed: scan it again")
            return part

    def _in_first_schema(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        """A response that began afresh has the columns that were added, widened or made optional meanwhile."""
        later = batch.columns[: len(self.schema)]
        if not any(_has_forbidden_null(*pair) for pair in zip(later, self.schema, strict=True)):
            with suppress(pa.ArrowException, ValueError):
                first = fit_in_order(batch, self._first_columns, self.schema)
                if not any(_was_rounded(*pair) for pair in zip(later, first.columns, strict=True)):
                    return first
        raise self._changed()

    def _changed(self) -> TidewaterError:
        message = f"the scan broke, and a column of {self._table} has changed: run it again"
        return TidewaterError(ErrorCode.UNAVAILABLE, message)

    def _begin(self) -> _Download | _Reply:
        if self._may_call:
            self._may_call = False
            table, _, version = self._table.partition("@")
            call = {"op": "scan_table", "table": table, "version": version or None, "request": self._request}
            if (reply := self._session.run(lambda: _reply_to(self._session, call))).get("resume"):
                return _Reply(reply)
        query = "?resume=start" if self._token is None else f"?resume={self._token}&skip={self._base_rows}"
        query += f"&files={self._files}"
        begin = partial(_Download.begin, self._session, self._table, self._request, query, self._breaks)
        try:
            return self._session.run(begin)
        except TidewaterError as refusal:
            if refusal.code is ErrorCode.NO_SUCH_TABLE and self._token is not None and "@" not in self._table:
                raise self._why_the_version_is_gone() from None
            raise

    def _open(self) -> pa.Schema:
        while True:
            self._download = self._begin()
            try:
                frames = Frames(io.BufferedReader(self._download, READ_BYTES).read)
                self._response = Response(self._session, frames, self._keeps)
                self._columns = frames.columns
                return frames.schema
            except TidewaterError as fault:
                self._download.close()
                self._note_break(fault)

    def _close(self) -> None:
        self._download.close()
        self._response.close()

    def _why_the_version_is_gone(self) -> TidewaterError:
        """A node cannot tell a version that has expired from one of a dropped table, but the table's id can."""
        now = self._session.run(lambda: Tables(self._session.router).describe(self._table))
        if self._table_id != now.id:
            return self._dropped()
        return TidewaterError(ErrorCode.UNAVAILABLE, f"the scan outlived its version of {self._table}: run it again")

    def _dropped(self) -> TidewaterError:
        return TidewaterError(ErrorCode.NO_SUCH_TABLE, f'table "{self._table}" was dropped during the scan')

    def _reopen(self, fault: TidewaterError | FilesFailed) -> None:
        self._close()
        if isinstance(fault, FilesFailed):
            self._files = fault.next
        else:
            self._note_break(fault)
        self._open()
        if self._download.table_id != self._table_id:
            raise self._dropped()
        if not begin_with(self._columns, self._first_columns):
            raise self._changed()

    def _note_break(self, fault: TidewaterError) -> None:
        self._breaks += 1
        self._fruitless_breaks += 1
        can_carry_on = self._token is not None or self._may_start_afresh
        if not (fault.code.retryable and can_carry_on):
            raise fault
        self._failures += isinstance(fault, ScanError)
        if self._failures > _MOST_FRUITLESS_BREAKS:
            raise fault
        if self._fruitless_breaks > 1:
            time.sleep(RETRY.after(self._fruitless_breaks - 1, Random()))


def _was_rounded(wide: pa.Array, narrow: pa.Array) -> bool:
    """Arrow's safe cast keeps every value or raises, except from a double to a float."""
    if wide.type == narrow.type:
        return False
    if pa.types.is_floating(wide.type):
        return bool(pc.any(pc.and_not(pc.not_equal(wide, narrow), pc.is_nan(wide))).as_py())
    if pa.types.is_struct(wide.type):
        return any(_was_rounded(*pair) for pair in zip(wide.flatten(), narrow.flatten(), strict=False))
    return bool(wide.type.num_fields) and _was_rounded(wide.values, narrow.values)


def _has_forbidden_null(array: pa.Array, field: pa.Field) -> bool:
    """Whether a required field is null, other than under a struct that is null."""
    if array.null_count and not field.nullable:
        return True
    if not field.type.num_fields:
        return False
    present = array.drop_null()
    if pa.types.is_struct(field.type):
        return any(_has_forbidden_null(*pair) for pair in zip(present.flatten(), field.type, strict=False))
    return _has_forbidden_null(present.values, field.type.field(0))


def _await_queued(session: Session, table: str, request: Message) -> None:
    if not request["base_only"]:
        session.run_after_queued([table], lambda: asyncio.sleep(0))


def read_rows(
    session: Session, table: str, request: Message, last_read: LastRead, may_call: bool
) -> pa.RecordBatchReader:
    _await_queued(session, table, request)
    reading = Reading(session, table, request, may_call=may_call)

    @unbroken
    def up_to_the_limit(left: int) -> Generator[pa.RecordBatch]:
        """A node holds each part of its response to the limit, but not the two together."""
        batch: pa.RecordBatch
        for batch in reading:
            yield batch[:left]
            if (left := left - batch.num_rows) <= 0:
                return

    limit = request["limit"]
    batches = iter(reading) if limit is None else up_to_the_limit(limit)
    return pa.RecordBatchReader.from_batches(reading.schema, AllOrFailure(batches, last_read))


def count_rows(session: Session, table: str, request: Message) -> int:
    _await_queued(session, table, request)
    breaks = 0
    while True:
        begin = partial(_Download.begin, session, table, request | {"count": True}, "", breaks)
        with session.run(begin) as download:
            try:
                return int(json.loads(download.readall())["count"])
            except TidewaterError as fault:
                breaks += 1
                if not fault.code.retryable or breaks > _MOST_FRUITLESS_BREAKS:
                    raise
