"""Keeps one stream's batches in flight."""

import asyncio
import itertools
import uuid
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Self

from .._errors import ErrorCode, TidewaterError
from .._net._protocol import Message, tablet_of
from .._net._router import Router
from .._tables import Table, Tables
from .._values._batches import Batch
from ._joining import can_join, join

# A node bounds its unanswered calls, of which one stream should not have all. Credits bound their bytes.
_MOST_UNDER_WAY = 5000

# Longer than an append takes on a node that keeps up.
_LATE_SECONDS = 0.5

# With one, a stream that flushes rarely would wait twice for a slow node.
_UNDER_WAY_WHILE_BEHIND = 2

# After an append that took this long, one is under way at a time. A second would carry only a moment's rows.
_FAR_BEHIND_SECONDS = 2

# Beside this many bytes of rows, an append's own cost is small.
_MOST_JOINED_BYTES = 256 << 10

# The first learns the writer, and the second may lose to a dead client's late open. Whoever beats the third named a
# token that is newer than this open, so it is a living rival, and might as well have come just after it.
_OPEN_ATTEMPTS = 3


@dataclass(eq=False, slots=True)
class _Slot:
    call: Message
    batch: Batch
    next_offset: int
    on_outcome: Callable[[int | TidewaterError], None]
    # The job's batches, if it was joined from several.
    parts: Sequence["_Slot"] = ()
    joinable: bool = True
    sent_at: float = 0
    attempt: asyncio.Future[Message] | None = None
    stored: bool = False
    refusal: TidewaterError | None = None


def _joined(parts: list[_Slot]) -> _Slot:
    """It leaves the stream as its parts would, with the last cursor that any of them has."""

    def tell_each(outcome: int | TidewaterError) -> None:
        for part in parts:
            part.on_outcome(outcome if isinstance(outcome, TidewaterError) else part.next_offset)

    batch = join([part.batch for part in parts])
    cursor = next((part.call["cursor"] for part in reversed(parts) if part.call["cursor"] is not None), None)
    return _Slot(parts[0].call | {"cursor": cursor, "rows": batch.rows}, batch, parts[-1].next_offset, tell_each, parts)


class Pipeline:
    """Acknowledges batches in order. It lives on the router's event loop.

    A batch is sent unchanged however often it is sent, and the first final failure fails every batch behind it.

    A stream that is behind holds small batches back and sends them as one, so that a backlog is cheap to store. So
    are the small batches that a job has appended since the loop last ran, which costs them no wait. A batch that
    has been sent is never joined, since a late copy of it may yet be stored.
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
        self._unsent_bytes = 0
        self._last_took = 0.0
        self._now = asyncio.get_running_loop().time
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

    def submit(
        self,
        batch: Batch,
        cursor: str | None,
        on_outcome: Callable[[int | TidewaterError], None],
        *,
        more: bool = False,
    ) -> None:
        """With `more`, the caller submits another batch at once, and the two may be sent as one."""
        if self._failure is not None:
            on_outcome(self._failure)
            return
        earlier = self._unsent or self._under_way
        if cursor is None and earlier and earlier[-1].next_offset == earlier[-1].call["offset"]:
            # An empty batch leaves no gap when it is overtaken, and may never arrive, so this one repeats its cursor.
            cursor = earlier[-1].call["cursor"]
        call = self._append | {"offset": self._next_offset, "sequence": next(self._sequence), "cursor": cursor}
        call["format"], call["rows"] = batch.format, batch.rows
        if batch.schema_id is not None:
            call["schema_id"] = batch.schema_id
        self._next_offset += batch.length
        self._unsent.append(_Slot(call, batch, self._next_offset, on_outcome))
        self._unsent_bytes += len(batch.rows)
        if not more:
            self._send_what_may()

    def fail(self, cause: TidewaterError) -> None:
        self._failure = self._failure or cause
        self._take_back_from(0)
        while self._unsent:
            self._unsent.popleft().on_outcome(self._failure)

    def _send_what_may(self) -> None:
        self._draining &= bool(self._under_way)
        while self._unsent and not self._draining and len(self._under_way) < _MOST_UNDER_WAY:
            if self._waits_for_more():
                return
            slot = self._take_next()
            slot.joinable, slot.sent_at = False, self._now()
            try:
                slot.attempt = self._router.call(slot.call, partial(self._retried, slot))
            except Exception as failure:
                slot.attempt = asyncio.Future()
                slot.attempt.set_exception(failure)
            slot.attempt.add_done_callback(partial(self._answered, slot, not self._under_way))
            self._under_way.append(slot)

    def _waits_for_more(self) -> bool:
        if not self._under_way or self._unsent_bytes >= _MOST_JOINED_BYTES or not self._unsent[0].joinable:
            return False
        return self._last_took > _FAR_BEHIND_SECONDS or (
            len(self._under_way) >= _UNDER_WAY_WHILE_BEHIND
            and max(self._last_took, self._age_of(self._under_way[0])) > _LATE_SECONDS
        )

    def _age_of(self, slot: _Slot) -> float:
        return self._now() - slot.sent_at

    def _take_next(self) -> _Slot:
        parts = [first := self._unsent.popleft()]
        size = len(first.batch.rows)
        while first.joinable and self._unsent and (later := self._unsent[0]).joinable:
            if size + len(later.batch.rows) > _MOST_JOINED_BYTES or not can_join(first.batch, later.batch):
                break
            size += len(later.batch.rows)
            parts.append(self._unsent.popleft())
        self._unsent_bytes -= size
        try:
            return first if len(parts) == 1 else _joined(parts)
        except Exception:
            # Joining only saves the node some work.
            for part in reversed(parts[1:]):
                self._put_back(part)
            return first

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
            self._put_back(slot)

    def _put_back(self, slot: _Slot) -> None:
        slot.joinable, slot.stored, slot.refusal = False, False, None
        self._unsent.appendleft(slot)
        self._unsent_bytes += len(slot.batch.rows)

    def _take_apart(self, joined: _Slot) -> None:
        """The refusal may be of one part, or only of their sum. Sent singly, each fares as it would have."""
        self._take_back_from(joined.call["sequence"])
        self._unsent_bytes -= len(self._unsent.popleft().batch.rows)
        for part in reversed(joined.parts):
            self._put_back(part)

    def _answered(self, slot: _Slot, sent_first: bool, attempt: asyncio.Future[Message]) -> None:
        """A gap is a reordering unless every earlier batch had been acknowledged when this one was sent."""
        refusal = None if attempt.cancelled() else attempt.exception()
        if attempt is not slot.attempt:
            return
        if refusal is None:
            slot.stored = (acknowledged := attempt.result().get("next_offset")) == slot.next_offset
            self._last_took = self._age_of(slot)
            if not slot.stored:
                message = f"a batch that ends at {slot.next_offset} was acknowledged as ending at {acknowledged}"
                slot.refusal = TidewaterError(ErrorCode.INTERNAL, message)
        elif not isinstance(refusal, TidewaterError):
            slot.refusal = TidewaterError(ErrorCode.INTERNAL, f"sending a batch failed with {refusal!r}")
        elif refusal.code is ErrorCode.OFFSET_GAP and not sent_first:
            self._take_back_from(slot.call["sequence"])
        elif slot.parts and refusal.code in (ErrorCode.BAD_ROWS, ErrorCode.LIMIT_EXCEEDED):
            self._take_apart(slot)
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
