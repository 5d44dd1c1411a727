"""Keeps one stream's batches in flight."""

import asyncio
import itertools
import uuid
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Self

from . import _batches
from ._errors import ErrorCode, TidewaterError
from ._protocol import Message, tablet_of
from ._router import Router
from ._tables import Table, Tables
from ._timing import now

# A node bounds its unanswered calls, of which one stream should not have all. Credits bound their bytes.
_MOST_UNDER_WAY = 5000

# Longer than an append takes on a node that keeps up.
_LATE = 0.5

# Beside this many bytes of rows, an append's own cost is small.
_MOST_JOINED_BYTES = 256 << 10


@dataclass(frozen=True)
class _Part:
    """One of the writer's batches."""

    rows: memoryview
    next_offset: int
    on_outcome: Callable[[int | TidewaterError], None]


@dataclass(eq=False)
class _Slot:
    """One append. It can take more parts until it is first sent."""

    call: Message
    parts: list[_Part] = field(default_factory=list)
    size: int = 0
    sent_at: float = 0
    attempt: asyncio.Future[Message] | None = None
    stored: bool = False
    refusal: TidewaterError | None = None

    @property
    def next_offset(self) -> int:
        return self.parts[-1].next_offset

    def can_grow(self) -> bool:
        return "rows" not in self.call and self.next_offset > self.call["offset"] and self.size < _MOST_JOINED_BYTES

    def takes(self, rows: memoryview, count: int, schema_id: int) -> bool:
        fits = self.can_grow() and count > 0 and self.size + len(rows) <= _MOST_JOINED_BYTES
        return fits and schema_id == self.call["schema_id"] and _batches.are_alike(self.parts[0].rows, rows)


class Pipeline:
    """Acknowledges batches in order. It lives on the router's event loop.

    A batch is sent unchanged however often it is sent, and the first final failure fails every batch behind it.
    While the node is late, small batches wait here and then go as one, which costs the node far less.
    """

    def __init__(self, router: Router, table: Table, tablet: int, opened: Message) -> None:
        self.table = table
        self.opened = opened
        self._router = router
        self._append = table.call("append", tablet) | {
            "stream": opened["name"],
            "token": opened["token"],
            "format": "arrow",
        }
        self._next_offset: int = opened["next_offset"]
        self._sequence = itertools.count(1)
        self._unsent: deque[_Slot] = deque()
        self._under_way: deque[_Slot] = deque()
        # A batch has been taken back, and nothing is sent until all before it are acknowledged.
        self._draining = False
        self._failure: TidewaterError | None = None

    @classmethod
    async def open(cls, router: Router, name: str, stream: str, epoch: int) -> Self:
        table = await Tables(router).describe(name)
        tablet = tablet_of(stream, table.tablets)
        call = table.call("open_stream", tablet) | {"stream": stream, "writer": str(uuid.uuid4()), "epoch": epoch}
        return cls(router, table, tablet, (await router.call(call))["stream"])

    async def ask(self, call: Message) -> Message:
        return await self._router.call(call)

    def submit(
        self,
        rows: memoryview,
        count: int,
        schema_id: int,
        cursor: str | None,
        on_outcome: Callable[[int | TidewaterError], None],
    ) -> None:
        if self._failure is not None:
            on_outcome(self._failure)
            return
        earlier = self._unsent or self._under_way
        if cursor is None and earlier and earlier[-1].next_offset == earlier[-1].call["offset"]:
            # An empty batch leaves no gap when it is overtaken, and may never arrive, so this one repeats its cursor.
            cursor = earlier[-1].call["cursor"]
        if not self._unsent or not self._unsent[-1].takes(rows, count, schema_id):
            place = {
                "offset": self._next_offset,
                "sequence": next(self._sequence),
                "cursor": None,
                "schema_id": schema_id,
            }
            self._unsent.append(_Slot(self._append | place))
        self._next_offset += count
        slot = self._unsent[-1]
        slot.parts.append(_Part(rows, self._next_offset, on_outcome))
        slot.size += len(rows)
        if cursor is not None:
            slot.call["cursor"] = cursor
        self._send_what_may()

    def fail(self, cause: TidewaterError) -> None:
        self._failure = self._failure or cause
        self._take_back_from(0)
        while self._unsent:
            for part in self._unsent.popleft().parts:
                part.on_outcome(self._failure)

    def _send_what_may(self) -> None:
        self._draining &= bool(self._under_way)
        while self._unsent and not self._draining and len(self._under_way) < _MOST_UNDER_WAY:
            if self._waits_for_more():
                return
            slot = self._unsent.popleft()
            if "rows" not in slot.call:
                slot.call["rows"] = _batches.join([part.rows for part in slot.parts])
            slot.sent_at = now()
            slot.attempt = self._router.call(slot.call, partial(self._retried, slot))
            slot.attempt.add_done_callback(partial(self._answered, slot, not self._under_way))
            self._under_way.append(slot)

    def _waits_for_more(self) -> bool:
        late = bool(self._under_way) and now() - self._under_way[0].sent_at > _LATE
        return late and len(self._unsent) == 1 and self._unsent[0].can_grow()

    def _retried(self, refused: _Slot, cause: TidewaterError) -> None:
        """What follows a refused batch would be read only to be refused too. The router sends that one again itself."""
        if cause.code is ErrorCode.BUSY and refused.attempt is not None:
            self._take_back_from(refused.call["sequence"] + 1)

    def _take_back_from(self, sequence: int) -> None:
        self._draining = True
        while self._under_way and self._under_way[-1].call["sequence"] >= sequence:
            slot = self._under_way.pop()
            if slot.attempt is not None:
                slot.attempt.cancel()
                slot.attempt = None
            self._unsent.appendleft(_Slot(slot.call, slot.parts))

    def _answered(self, slot: _Slot, sent_first: bool, attempt: asyncio.Future[Message]) -> None:
        """A gap is a reordering unless every earlier batch had been acknowledged when this one was sent."""
        refusal = None if attempt.cancelled() else attempt.exception()
        if attempt is not slot.attempt:
            return
        if not isinstance(refusal, TidewaterError):
            slot.stored = (acknowledged := attempt.result().get("next_offset")) == slot.next_offset
            if not slot.stored:
                message = f"a batch that ends at {slot.next_offset} was acknowledged as ending at {acknowledged}"
                slot.refusal = TidewaterError(ErrorCode.INTERNAL, message)
        elif refusal.code is ErrorCode.OFFSET_GAP and not sent_first:
            self._take_back_from(slot.call["sequence"])
        else:
            slot.refusal = refusal
        self._advance()

    def _advance(self) -> None:
        """Outcomes take effect in order, so a batch that was stored before a fence is not reported as failed."""
        while self._under_way and self._under_way[0].stored:
            slot = self._under_way.popleft()
            slot.attempt = None
            for part in slot.parts:
                part.on_outcome(part.next_offset)
        if self._under_way and self._under_way[0].refusal is not None:
            self.fail(self._under_way[0].refusal)
        self._send_what_may()
