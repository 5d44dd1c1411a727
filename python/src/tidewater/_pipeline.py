"""Keeps one stream's batches in flight."""

import asyncio
import itertools
import uuid
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Self

from ._batches import Batch
from ._errors import ErrorCode, TidewaterError
from ._protocol import Message, tablet_of
from ._router import Router
from ._tables import Table, Tables

# A node bounds its unanswered calls, of which one stream should not have all. Credits bound their bytes.
_MOST_UNDER_WAY = 5000

# The first learns the writer, and the second may lose to a dead client's late open. Whoever beats the third named a
# token that is newer than this open, so it is a living rival, and might as well have come just after it.
_OPEN_ATTEMPTS = 3


@dataclass(eq=False, slots=True)
class _Slot:
    call: Message
    next_offset: int
    on_outcome: Callable[[int | TidewaterError], None]
    attempt: asyncio.Future[Message] | None = None
    stored: bool = False
    refusal: TidewaterError | None = None


class Pipeline:
    """Acknowledges batches in order. It lives on the router's event loop.

    A batch is sent unchanged however often it is sent, and the first final failure fails every batch behind it.
    """

    def __init__(self, router: Router, table: Table, tablet: int, opened: Message) -> None:
        self.table = table
        self.opened = opened
        self._router = router
        self._append = table.call("append", tablet) | {
            "stream": opened["name"],
            "token": opened["token"],
            "schema_id": table.schema_id,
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
        # Each attempt names the writer that it fences, so one that arrives late cannot fence a newer writer.
        reply, attempts = await router.call(call | {"replaces": 0}), 1
        while reply.get("held"):
            if attempts >= _OPEN_ATTEMPTS and reply["stream"]["epoch"] >= epoch:
                why = f'other writers are opening stream "{stream}" at the same time'
                raise TidewaterError(ErrorCode.STREAM_FENCED, why)
            attempts += 1
            reply = await router.call(call | {"replaces": reply["stream"]["token"]})
        return cls(router, table, tablet, reply["stream"])

    async def convert(self, fields: Message) -> Message:
        return await self._router.call({"op": "convert_rows", "table": self.table.name} | fields)

    def submit(self, batch: Batch, cursor: str | None, on_outcome: Callable[[int | TidewaterError], None]) -> None:
        if self._failure is not None:
            on_outcome(self._failure)
            return
        earlier = self._unsent or self._under_way
        if cursor is None and earlier and earlier[-1].next_offset == earlier[-1].call["offset"]:
            # An empty batch leaves no gap when it is overtaken, and may never arrive, so this one repeats its cursor.
            cursor = earlier[-1].call["cursor"]
        call = self._append | {"offset": self._next_offset, "sequence": next(self._sequence), "cursor": cursor}
        call["format"], call["rows"] = batch.format, batch.rows
        self._next_offset += batch.length
        self._unsent.append(_Slot(call, self._next_offset, on_outcome))
        self._send_what_may()

    def fail(self, cause: TidewaterError) -> None:
        self._failure = self._failure or cause
        self._take_back_from(0)
        while self._unsent:
            self._unsent.popleft().on_outcome(self._failure)

    def _send_what_may(self) -> None:
        self._draining &= bool(self._under_way)
        while self._unsent and not self._draining and len(self._under_way) < _MOST_UNDER_WAY:
            slot = self._unsent.popleft()
            slot.attempt = self._router.call(slot.call, partial(self._retried, slot))
            slot.attempt.add_done_callback(partial(self._answered, slot, not self._under_way))
            self._under_way.append(slot)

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
            self._unsent.appendleft(_Slot(slot.call, slot.next_offset, slot.on_outcome))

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
            slot.on_outcome(slot.next_offset)
        if self._under_way and self._under_way[0].refusal is not None:
            self.fail(self._under_way[0].refusal)
        self._send_what_may()
