"""The batches that a stream has taken from a job and not yet answered for.

A batch is *lost* if it fails, or if the stream refuses it because it has failed or is closed. The job *settles* a loss
by calling `abandon`, or by opening the stream again and reading its cursor. Otherwise the process exits with status 1,
whoever has caught the error.
"""

import asyncio
import itertools
import sys
from collections import deque
from collections.abc import Callable, Container
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from queue import Empty, SimpleQueue
from traceback import walk_tb
from typing import ClassVar, Protocol

from .._errors import ErrorCode, TidewaterError, errors_in
from .._net._timing import together
from .._values._batches import Batch
from ._pipeline import Pipeline

# What a batch holds besides its rows, so that the buffer also bounds a flood of tiny ones.
_BATCH_OVERHEAD_BYTES = 2048

_opened = itertools.count()


class Loop(Protocol):
    """The thread on which a pipeline lives."""

    patience: float
    # The addresses that its client was given.
    seeds: frozenset[str]

    def post(self, task: Callable[[], None]) -> None: ...

    def in_callback(self) -> bool: ...

    def await_callbacks(self, seconds: float) -> None: ...

    def check_may_wait(self) -> None:
        """Raises if waiting for the loop would never end."""
        ...


@dataclass(eq=False, slots=True)
class _Place:
    """Where a stream stands after one batch. Places form a chain, in which each has the totals so far."""

    batches: int
    offset: int
    size: int
    unsent: tuple[Batch, str | None, Future[int]] | None = None
    # The loop has been asked to send it.
    announced: bool = False
    _following: dict[None, "_Place"] = field(default_factory=dict, repr=False)

    @property
    def following(self) -> "_Place | None":
        return self._following.get(None)

    @property
    def is_followed_by_few_rows(self) -> bool:
        following = self.following
        return following is not None and following.unsent is not None and following.unsent[0].source is not None

    def extend(self, place: "_Place") -> bool:
        """One step, which neither a thread nor a signal can cut in two. False if another place came first."""
        return self._following.setdefault(None, place) is place


class Outbox:
    """Thread-safe. A signal handler may raise anywhere, or use the stream itself and wait for it.

    So a batch is taken in a single step, from which every count follows, and no lock is ever held.
    """

    # A place is here until its batch's callbacks have run, and an outbox for as long as it may have an unsettled loss.
    _owed: ClassVar[dict[object, "Outbox"]] = {}

    def __init__(self, pipeline: Pipeline, loop: Loop, buffer_bytes: int) -> None:
        self.loop = loop
        self.table = pipeline.table.name
        self.definition = pipeline.table
        self.name = f'stream "{pipeline.opened["name"]}" of {pipeline.table.name}'
        self.cursor: str | None = pipeline.opened.get("cursor")
        self.closed = self.fed_by_callbacks = False
        self._pipeline = pipeline
        self._buffer_bytes = buffer_bytes
        # Only the loop moves the first two. The last is a hint, from which the chain's end is near.
        self._sent = self._answered = self._recent = _Place(0, pipeline.opened["next_offset"], 0)
        self._stored_offset, self._stored_batches = self._answered.offset, 0
        self._waiters: deque[SimpleQueue[None] | asyncio.Queue[None]] = deque()
        # Its batch counts as answered a moment before it is done.
        self._completing: Future[int] | None = None
        self._failure: TidewaterError | None = None
        self._number = next(_opened)
        # The job has settled this many batches, whatever becomes of them.
        self._settled_batches = 0
        # Why rows were refused, if any were since the job last settled.
        self._refusal: TidewaterError | None = None
        self._abandoned = False
        # The loss has been raised, so reads and the client's `close` do not raise it again.
        self.raised = False

    @classmethod
    def unsettled(cls) -> list["Outbox"]:
        """Those that may have a batch or its callbacks under way, or a loss that the job has not settled."""
        return [outbox for outbox in dict.fromkeys(cls._owed.copy().values()) if outbox._is_unsettled()]

    def _is_unsettled(self) -> bool:
        answered_for = self._last().batches <= self._settled_batches or self._failure is not None
        return self.lost_by is not None or not answered_for

    @property
    def lost_by(self) -> TidewaterError | None:
        """Why rows were lost, until the job settles that."""
        if self._abandoned:
            return None
        if self._failure is not None and self._last().batches > max(self._settled_batches, self._stored_batches):
            return self._failure
        return self._refusal

    @classmethod
    def disown_all(cls) -> None:
        cls._owed.clear()

    @property
    def next_offset(self) -> int:
        return self._last().offset

    def loss(self, why: str) -> str:
        cursor = "" if self.cursor is None else f" and cursor {self.cursor!r}"
        stored = f"it is stored at least up to offset {self._stored_offset}{cursor}"
        return f"rows of {self.name} may not be stored: {why}; {stored}. Open it again to see where to resume"

    def _last(self) -> _Place:
        place = self._recent
        while (following := place.following) is not None:
            place = following
        self._recent = place
        return place

    def check_open(self) -> None:
        """Refuses rows if the stream has ended."""
        if (end := self._failure or (_closed() if self.closed else None)) is not None:
            self._refuse(end)
            raise self._raising(end)

    def _refuse(self, cause: TidewaterError) -> None:
        """Notes that the job has handed over rows which the stream will never send."""
        if not self._abandoned:
            self._refusal, self.raised = cause, False
            self.fed_by_callbacks |= self.loop.in_callback()
            Outbox._owed[self] = self

    def attempt(self, append: Callable[[], Future[int]]) -> Future[int]:
        """This frame in an error's traceback says that rows were refused, and whose."""
        try:
            return append()
        except TidewaterError as refusal:
            # Rows that a node had to convert, or whose columns it had to add, fail before they are queued.
            if refusal.code in (ErrorCode.NO_SUCH_TABLE, ErrorCode.UNAVAILABLE):
                self._refuse(refusal._again())
                self.raised = not self.loop.in_callback()
            raise

    @classmethod
    def fail_if_refusal(cls, logged: BaseException) -> None:
        """Python only logs this error. If an append raised it, for a bad row or any reason, those rows are lost."""
        for frame, _ in walk_tb(logged.__traceback__):
            if frame.f_code is cls.attempt.__code__ and (outbox := frame.f_locals.get("self")) is not None:
                code = logged.code if isinstance(logged, TidewaterError) else ErrorCode.BAD_REQUEST
                why = logged.message if isinstance(logged, TidewaterError) else repr(logged)
                outbox.fed_by_callbacks = True
                outbox.cut_short(TidewaterError(code, f"an append was refused, and Python only logged it: {why}"))

    def put(self, batch: Batch, cursor: str | None) -> Future[int]:
        acknowledged = _Acknowledgement(self)
        self._wait_for(lambda: self._last().size - self._answered.size < self._buffer_bytes or bool(self._failure))
        self.check_open()
        if self.loop.in_callback():
            self.fed_by_callbacks = True
        while True:
            last = self._last()
            size = last.size + len(batch.rows) + _BATCH_OVERHEAD_BYTES
            place = _Place(last.batches + 1, last.offset + batch.length, size, (batch, cursor, acknowledged))
            Outbox._owed[place] = self
            if last.extend(place):
                break
            Outbox._owed.pop(place, None)
        # Waking the loop is a system call, and one that has yet to send the batch before will find this one too.
        if not last.announced or last.unsent is None:
            self._wake_loop()
        place.announced = True
        if self.closed:
            # Whoever closed it meanwhile may not have waited for this batch.
            self.flush()
        return acknowledged

    def _wake_loop(self) -> None:
        try:
            self.loop.post(self._send)
        except TidewaterError as stopped:
            self._fail(stopped)
            self._raise_failure()

    def _send(self) -> None:
        while (place := self._sent.following) is not None and place.unsent is not None:
            batch, cursor, future = place.unsent
            self._sent, place.unsent = place, None
            more = batch.source is not None and place.is_followed_by_few_rows
            self._pipeline.submit(batch, cursor, partial(self._answer, place, cursor, future), more=more)

    def _answer(self, place: _Place, cursor: str | None, future: Future[int], outcome: int | TidewaterError) -> None:
        if isinstance(outcome, TidewaterError):
            self._fail(outcome)
        else:
            self._stored_offset, self._stored_batches = outcome, place.batches
            self.cursor = self.cursor if cursor is None else cursor
        self._completing = future
        if place.batches > self._answered.batches:
            self._answered = place
        for _ in range(len(self._waiters)):
            self._waiters.popleft().put_nowait(None)
        try:
            if isinstance(outcome, TidewaterError):
                future.set_exception(outcome._again())
            else:
                future.set_result(outcome)
        finally:
            self._completing = None
            Outbox._owed.pop(place, None)

    def flush(self, patience: float | None = None) -> int:
        """Waits for the batches so far. With `patience`, it gives up once none has been acknowledged for that long."""
        last = self._last()
        while (answered := self._answered).batches < last.batches:
            if not self._wait_for(lambda: self._answered is not answered, patience):
                self._stop(f"no batch of {self.name} was acknowledged for {patience:g} s")
                break
        self._raise_failure()
        if (future := self._completing) is not None and not future.done():
            self.loop.check_may_wait()
            # It may be a later batch's, whose failure this must not raise.
            Future.exception(future)
        return last.offset

    def mark(self) -> int | None:
        """How many batches have been taken so far, or None if the stream has lost rows already."""
        return None if self.lost_by is not None else self._last().batches

    async def has_lost(self, mark: int | None) -> bool:
        """Waits on the loop for the batches up to a mark. Those that the job settles meanwhile are not lost."""
        # A signal may have come between taking a batch and telling the loop.
        self._send()
        while mark is not None and self._answered.batches < mark:
            self._waiters.append(waiter := asyncio.Queue[None]())
            await waiter.get()
        return (mark is None or self._stored_batches < mark) and self.lost_by is not None

    def report(self) -> TidewaterError:
        """The loss, for a call that is not the stream's own to raise."""
        cause = self.lost_by or self._failure or _closed()
        return self._raising(TidewaterError(cause.code, self.loss(cause.message)))

    def _fail(self, cause: TidewaterError) -> None:
        if self._failure is None:
            self._failure, self.raised = cause, False
        if self.lost_by is not None:
            Outbox._owed[self] = self

    def cut_short(self, cause: TidewaterError) -> None:
        """Takes no more batches, because rows that should come before them were not taken."""
        self._refuse(cause)
        self._fail(cause)

    def abandon(self) -> None:
        self._abandoned = True
        self._stop("the stream was abandoned before the batch was acknowledged")
        Outbox._owed.pop(self, None)

    def interrupt(self) -> None:
        """Stops for Ctrl-C. A job that catches it must still settle the batches that it cost."""
        self._stop("the stream was interrupted before the batch was acknowledged")

    def settle_earlier_writers(self) -> None:
        """A job that asks where the stream stands, before it appends, learns what became of earlier batches."""
        if self._last().batches == 0:
            for other in Outbox.unsettled():
                if self._succeeds(other):
                    other._settled_batches, other._refusal = other._last().batches, None
                    Outbox._owed.pop(other, None)

    def _succeeds(self, other: "Outbox") -> bool:
        """A table that is made again has a new id. A namesake at other addresses may be another cluster's."""
        mine, theirs = self._pipeline, other._pipeline
        namesakes = self.table == other.table and self.loop.seeds == other.loop.seeds
        same_table = namesakes or mine.table.id == theirs.table.id
        return same_table and mine.opened["name"] == theirs.opened["name"] and other._number < self._number

    @property
    def is_given_up(self) -> bool:
        """The job has been told of the stream's failure, and has abandoned it."""
        return self._abandoned and self.raised

    def _raising(self, error: TidewaterError) -> TidewaterError:
        """Gives the error to raise. What is raised in a callback is only logged."""
        self.raised |= not self.loop.in_callback()
        return error._again()

    def _stop(self, why: str) -> None:
        self.closed = True
        if self._answered is not self._last():
            cause = TidewaterError(ErrorCode.UNAVAILABLE, why)
            self._fail(cause)
            with suppress(TidewaterError):
                self.loop.post(partial(self._pipeline.fail, cause))
                self.loop.post(self._send)

    def _wait_for(self, condition: Callable[[], bool], timeout: float | None = None) -> bool:
        while not condition():
            self.loop.check_may_wait()
            if self._sent is not self._last():
                # A signal may have come between taking a batch and telling the loop.
                self._wake_loop()
            waiter: SimpleQueue[None] = SimpleQueue()
            self._waiters.append(waiter)
            try:
                if not condition():
                    waiter.get(timeout=timeout)
            except Empty:
                return condition()
        return True

    def _raise_failure(self) -> None:
        if self._failure is not None:
            raise self._raising(self._failure)


def _closed() -> TidewaterError:
    return TidewaterError(ErrorCode.BAD_REQUEST, "the stream is closed")


class Queued:
    """The batches that one client had queued for some tables when this was made, which a read must not overtake."""

    def __init__(self, loop: Loop, tables: Container[str]) -> None:
        own = [each for each in Outbox.unsettled() if each.loop is loop and each.table in tables]
        self._marks = {each: each.mark() for each in own if not (each.lost_by and each.raised)}

    async def stored(self) -> None:
        """Waits for them on the loop. The first stream to lose one ends the wait."""

        async def check(outbox: Outbox, mark: int | None) -> None:
            if await outbox.has_lost(mark):
                raise Lost(outbox)

        if self._marks:
            await together(check(outbox, mark) for outbox, mark in self._marks.items())


class Lost(Exception):
    """Carries a stream's failure to the thread that waits. Only there, and not after a timeout, is it raised."""

    def __init__(self, outbox: Outbox) -> None:
        self.report = outbox.report


class _Acknowledgement(Future[int]):
    def __init__(self, outbox: Outbox) -> None:
        super().__init__()
        self._outbox = outbox
        self.set_running_or_notify_cancel()

    def add_done_callback(self, fn: Callable[[Future[int]], object]) -> None:
        """What a callback raises is only logged, so rows that its append refused would go unnoticed."""

        def watched(done: Future[int]) -> None:
            handled = sys.exception()
            try:
                fn(done)
            except Exception as logged:
                for error in errors_in(logged, besides=handled):
                    Outbox.fail_if_refusal(error)
                raise

        super().add_done_callback(watched)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not self.done() and timeout is None:
            self._outbox.loop.check_may_wait()
        failure = super().exception(timeout)
        if isinstance(failure, TidewaterError):
            self._outbox.raised |= not self._outbox.loop.in_callback()
        return failure

    def result(self, timeout: float | None = None) -> int:
        self.exception(timeout)
        return super().result()
