"""Keeps one stream's batches in flight."""

import asyncio
import itertools
import uuid
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Self

from . import _schema
from ._errors import ErrorCode, TidewaterError
from ._protocol import Message, tablet_of
from ._requests import MAX_STREAM_BYTES
from ._router import Router
from ._tables import Table, Tables
from ._timing import DOUBT_AFTER, now

_WINDOW_BYTES = 8 << 20
_WINDOW_BYTES_AFTER_BUSY = 1 << 20
_LARGE_BATCH_BYTES = 1 << 20
_WINDOW_BATCHES = 5000


@dataclass(eq=False)
class _Slot:
    call: Message
    next_offset: int
    on_outcome: Callable[[int | TidewaterError], None]
    attempt: asyncio.Future[Message] | None = None
    sent_at: float = 0.0
    stored: bool = False
    overtook: bool = False
    refusal: TidewaterError | None = None

    @property
    def late(self) -> bool:
        return now() - self.sent_at > DOUBT_AFTER


class Pipeline:
    """Acknowledges batches in order. It lives on the router's event loop.

    A batch is sent unchanged however often it is sent, and the first final failure fails every batch behind it.
    """

    def __init__(self, router: Router, table: Table, tablet: int, opened: Message) -> None:
        self.table = table
        self.opened = opened
        self._router = router
        self._schema = _schema.from_arrow(table.schema)
        self._append = table.call("append", tablet) | {
            "stream": opened["name"],
            "token": opened["token"],
            "schema_id": table.schema_id,
            "format": "arrow",
        }
        self._next_offset: int = opened["next_offset"]
        self._sequence = itertools.count(1)
        self._unsent: deque[_Slot] = deque()
        self._window: deque[_Slot] = deque()
        self._window_bytes = 0
        self._earned_bytes = MAX_STREAM_BYTES
        self._reordered = False
        self._last_was_late = False
        self._failure: TidewaterError | None = None

    @classmethod
    async def open(cls, router: Router, name: str, stream: str, epoch: int) -> Self:
        table = await Tables(router).describe(name)
        tablet = tablet_of(stream, table.tablets)
        call = table.call("open_stream", tablet) | {"stream": stream, "writer": str(uuid.uuid4()), "epoch": epoch}
        return cls(router, table, tablet, (await router.call(call))["stream"])

    async def convert(self, fields: Message) -> Message:
        """Any node would do, and the stream's owner is the one with a connection."""
        place = {"table": self.table.name, "tablet": self._append["tablet"], "schema": self._schema}
        return await self._router.call({"op": "convert_rows", **place, **fields})

    def submit(
        self, rows: memoryview, count: int, cursor: str | None, on_outcome: Callable[[int | TidewaterError], None]
    ) -> None:
        if self._failure is not None:
            on_outcome(self._failure)
            return
        earlier = self._unsent or self._window
        if cursor is None and earlier and earlier[-1].next_offset == earlier[-1].call["offset"]:
            # An empty batch leaves no gap when it is overtaken, and may never arrive, so this one repeats its cursor.
            cursor = earlier[-1].call["cursor"]
        batch = {"offset": self._next_offset, "sequence": next(self._sequence), "cursor": cursor, "rows": rows}
        self._next_offset += count
        self._unsent.append(_Slot(self._append | batch, self._next_offset, on_outcome))
        self._fill_window()

    def fail(self, cause: TidewaterError) -> None:
        self._failure = self._failure or cause
        slots = [*self._window, *self._unsent]
        self._window.clear()
        self._unsent.clear()
        for slot in slots:
            if slot.attempt is not None:
                slot.attempt.cancel()
            slot.on_outcome(self._failure)

    def _fill_window(self) -> None:
        # Small batches wait behind a late one, rather than each open another connection to a node that is slow already.
        # So does a backlog, which then goes as one request and cannot overtake itself.
        late = self._last_was_late or (bool(self._window) and self._window[0].late)
        slow = late and bool(self._window)
        most_bytes = min(self._earned_bytes, MAX_STREAM_BYTES if late else _WINDOW_BYTES)
        while self._unsent and not self._reordered and len(self._window) < _WINDOW_BATCHES:
            size = len(self._unsent[0].call["rows"])
            held = slow and (size < _LARGE_BATCH_BYTES or len(self._unsent) > 1)
            if held or (self._window and self._window_bytes + size > most_bytes):
                return
            slot = self._unsent.popleft()
            self._window.append(slot)
            self._window_bytes += size
            self._send(slot)

    def _retried(self, refused: _Slot, cause: TidewaterError) -> None:
        """A full node reads every retry only to refuse it, so the window shrinks, and grows by what is acknowledged.

        Batches before the refused one stay under way, since the node may be storing them.
        """
        if cause.code is not ErrorCode.BUSY:
            return
        self._earned_bytes = _WINDOW_BYTES_AFTER_BUSY
        while (
            self._window_bytes > self._earned_bytes
            and len(self._window) > 1
            and self._window[-1].call["sequence"] >= refused.call["sequence"]
            and not self._window[-1].stored
        ):
            self._take_back(self._window.pop())

    def _take_back(self, slot: _Slot) -> None:
        if slot.attempt is not None:
            slot.attempt.cancel()
            slot.attempt = None
        self._reordered = any(other.overtook for other in self._window) if slot.overtook else self._reordered
        self._window_bytes -= len(slot.call["rows"])
        self._unsent.appendleft(_Slot(slot.call, slot.next_offset, slot.on_outcome))

    def _send(self, slot: _Slot) -> None:
        sent_first = self._window[0] is slot
        slot.overtook = False
        slot.sent_at = now()
        slot.attempt = self._router.call(slot.call, lambda cause: self._retried(slot, cause))
        slot.attempt.add_done_callback(lambda attempt: self._answered(slot, sent_first, attempt))

    def _answered(self, slot: _Slot, sent_first: bool, attempt: asyncio.Future[Message]) -> None:
        """A gap is a reordering unless every earlier batch had been acknowledged when this one was sent."""
        if attempt.cancelled():
            return
        if attempt is not slot.attempt:
            attempt.exception()  # Unread, it would be logged as lost.
            return
        try:
            if (acknowledged := attempt.result().get("next_offset")) != slot.next_offset:
                message = f"a batch that ends at {slot.next_offset} was acknowledged as ending at {acknowledged}"
                raise TidewaterError(ErrorCode.INTERNAL, message)
            slot.stored = True
        except TidewaterError as refusal:
            if refusal.code == ErrorCode.OFFSET_GAP and not sent_first:
                slot.overtook = self._reordered = True
            else:
                slot.refusal = refusal
        self._advance()

    def _advance(self) -> None:
        while self._window and self._window[0].stored:
            slot = self._window.popleft()
            self._window_bytes -= len(slot.call["rows"])
            self._earned_bytes += len(slot.call["rows"])
            self._last_was_late = slot.late
            slot.on_outcome(slot.next_offset)
        if self._window and self._window[0].refusal is not None:
            self.fail(self._window[0].refusal)
        elif self._window and self._window[0].overtook:
            self._reordered = False
            for slot in self._window:
                if slot.overtook:
                    self._send(slot)
        self._fill_window()
