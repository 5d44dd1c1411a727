"""The batches that a stream has taken from a job and not yet answered for."""

import asyncio
import sys
from collections import deque
from collections.abc import Callable, Container
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from queue import Empty, SimpleQueue
from threading import get_ident, main_thread
from traceback import walk_tb
from typing import Any, ClassVar, Protocol
from weakref import WeakKeyDictionary, ref

from .._errors import ErrorCode, TidewaterError, errors_in
from .._net._timing import together
from .._values._batches import Batch
from ._pipeline import Pipeline
from ._workers import RaisedInWorkers, in_worker, judge_living_errors, namesakes_of

# What a batch holds besides its rows, so that the buffer also bounds a flood of tiny ones.
_BATCH_OVERHEAD_BYTES = 2048

# A future that is done already runs a new callback on the caller's thread.
_threads_in_callbacks: list[int] = []


class Loop(Protocol):
    """The thread on which a pipeline lives."""

    patience: float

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

    def extend(self, place: "_Place") -> bool:
        """One step, which neither a thread nor a signal can cut in two. False if another place came first."""
        return self._following.setdefault(None, place) is place


class Outbox:
    """Thread-safe. A signal handler may raise anywhere, or use the stream itself and wait for it.

    So a batch is taken in a single step, from which every count follows, and no lock is ever held.
    """

    # A place is here until its batch's callbacks have run, and an outbox until the job has heard of its failure.
    _owed: ClassVar[dict[object, "Outbox"]] = {}
    _told_by: ClassVar[WeakKeyDictionary[TidewaterError, ref["Outbox"]]] = WeakKeyDictionary()
    # Those whose failure has been raised only in threads and tasks.
    _in_workers: ClassVar[dict["Outbox", RaisedInWorkers]] = {}

    def __init__(self, pipeline: Pipeline, loop: Loop, buffer_bytes: int) -> None:
        self.loop = loop
        self.table = pipeline.table.name
        self.name = f'stream "{pipeline.opened["name"]}" of {pipeline.table.name}'
        self.cursor: str | None = pipeline.opened.get("cursor")
        self.closed = self.fed_by_callbacks = False
        self._pipeline = pipeline
        self._buffer_bytes = buffer_bytes
        # Only the loop moves the first two. The last is a hint, from which the chain's end is near.
        self._sent = self._settled = self._recent = _Place(0, pipeline.opened["next_offset"], 0)
        self._stored_offset, self._stored_batches = self._settled.offset, 0
        self._waiters: deque[SimpleQueue[None] | asyncio.Queue[None]] = deque()
        # Its batch counts as settled a moment before it is done.
        self._completing: Future[int] | None = None
        self._failure: TidewaterError | None = None
        self._told = self._interrupted = self._abandoned = False
        # Its failure is that of an append after the client had closed, which lost no batch.
        self._only_refused = False
        self._copies: list[asyncio.Future[Any]] = []
        self._namesakes = namesakes_of(self.name)
        self._number = self._namesakes.opened = self._namesakes.opened + 1
        for earlier in Outbox.unsettled():
            if earlier._interrupted and earlier.name == self.name:
                earlier.told()

    @classmethod
    def unsettled(cls) -> list["Outbox"]:
        """Those that may have a batch or its callbacks under way, or a failure that the job has not been told of."""
        return [outbox for outbox in dict.fromkeys(cls._owed.copy().values()) if not outbox._is_known()]

    @classmethod
    def disown_all(cls) -> None:
        cls._owed.clear()
        cls._in_workers.clear()
        _threads_in_callbacks.clear()

    @property
    def next_offset(self) -> int:
        return self._last().offset

    @property
    def has_failed(self) -> bool:
        return self._failure is not None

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
        self._raise_failure()
        if self.closed:
            raise TidewaterError(ErrorCode.BAD_REQUEST, "the stream is closed")

    def attempt(self, append: Callable[[], Future[int]]) -> Future[int]:
        """This frame in an error's traceback says that rows were refused, and whose."""
        return append()

    @classmethod
    def fail_if_refusal(cls, logged: BaseException) -> None:
        """Nobody has heard of this error. If an append raised it, the stream has lost those rows."""
        for frame, _ in walk_tb(logged.__traceback__):
            if frame.f_code is cls.attempt.__code__ and (outbox := frame.f_locals.get("self")) is not None:
                code = logged.code if isinstance(logged, TidewaterError) else ErrorCode.BAD_REQUEST
                why = logged.message if isinstance(logged, TidewaterError) else repr(logged)
                outbox.fed_by_callbacks = True
                outbox.fail(TidewaterError(code, f"an append was refused, and Python only logged it: {why}"))

    def put(self, batch: Batch, cursor: str | None) -> Future[int]:
        acknowledged = _Acknowledgement(self)
        self._wait_for(lambda: self._last().size - self._settled.size < self._buffer_bytes or bool(self._failure))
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
            self._only_refused |= self._failure is None
            self._failure = self._failure or stopped
            self._raise_failure()

    def _send(self) -> None:
        while (place := self._sent.following) is not None and place.unsent is not None:
            batch, cursor, future = place.unsent
            self._sent, place.unsent = place, None
            self._pipeline.submit(batch, cursor, partial(self._settle, place, cursor, future))

    def _settle(self, place: _Place, cursor: str | None, future: Future[int], outcome: int | TidewaterError) -> None:
        if isinstance(outcome, TidewaterError):
            self.fail(outcome)
        else:
            self._stored_offset, self._stored_batches = outcome, place.batches
            self.cursor = self.cursor if cursor is None else cursor
        self._completing = future
        if place.batches > self._settled.batches:
            self._settled = place
        for _ in range(len(self._waiters)):
            self._waiters.popleft().put_nowait(None)
        try:
            if isinstance(outcome, TidewaterError):
                # Each has its own, whose traceback tells where it went.
                future.set_exception(outcome._again())
            else:
                future.set_result(outcome)
        finally:
            self._completing = None
            Outbox._owed.pop(place, None)

    def flush(self, patience: float | None = None) -> int:
        """Waits for the batches so far. With `patience`, it gives up once none has been acknowledged for that long."""
        last = self._last()
        while (settled := self._settled).batches < last.batches:
            if not self._wait_for(lambda: self._settled is not settled, patience):
                self._stop(f"no batch of {self.name} was acknowledged for {patience:g} s")
                break
        self._raise_failure()
        if (future := self._completing) is not None and not future.done():
            self.loop.check_may_wait()
            # It may be a later batch's, whose failure this does not tell the job.
            Future.exception(future)
        return last.offset

    def mark(self) -> int | None:
        """How many batches have been taken so far, or None if the stream has lost rows already."""
        return None if self._failure is not None else self._last().batches

    async def has_lost(self, mark: int | None) -> bool:
        """Waits on the loop for the batches up to a mark. Those that the job gives up meanwhile are not lost."""
        # A signal may have come between taking a batch and telling the loop.
        self._send()
        while mark is not None and self._settled.batches < mark:
            self._waiters.append(waiter := asyncio.Queue[None]())
            await waiter.get()
        return (mark is None or self._stored_batches < mark) and not self._abandoned

    def report(self) -> TidewaterError:
        """The failure, for a call that is not the stream's own to raise."""
        assert self._failure is not None
        return self.shown(TidewaterError(self._failure.code, self.loss(self._failure.message)))

    def fail(self, cause: TidewaterError) -> None:
        """Takes no more batches, and sees to it that the job hears why."""
        self._failure = self._failure or cause
        if not self._told:
            Outbox._owed[self] = self

    def abandon(self) -> None:
        self._abandoned = True
        self._stop("the stream was abandoned before the batch was acknowledged")
        Outbox._in_workers.pop(self, None)
        self.told()

    def interrupt(self) -> None:
        """Ctrl-C says nothing of rows. A job that catches it must hear of any that it cost, or open the stream anew."""
        self._interrupted = True
        self._stop("the stream was interrupted before the batch was acknowledged")

    def told(self) -> None:
        """The job knows that batches have failed, and what it does then is its own affair."""
        self._told = True
        Outbox._owed.pop(self, None)

    def shown(self, error: TidewaterError) -> TidewaterError:
        """The failure is about to be raised as `error`. If that is in an exit handler, Python may only log it."""
        if get_ident() in _threads_in_callbacks:
            return error
        if in_worker():
            self._watch(error)
        elif main_thread().is_alive():
            Outbox._in_workers.pop(self, None)
        if self._told:
            Outbox._told_by.pop(error, None)
        elif get_ident() != main_thread().ident or main_thread().is_alive():
            self.told()
            Outbox._told_by[error] = ref(self)
        return error

    def _watch(self, error: TidewaterError) -> None:
        for outbox, earlier in Outbox._in_workers.copy().items():
            if outbox is not self and earlier.is_heard():
                Outbox._in_workers.pop(outbox, None)
        if not self._told and not self._only_refused:
            Outbox._in_workers.setdefault(self, RaisedInWorkers(self._namesakes, self._number))
        if (raised := Outbox._in_workers.get(self)) is not None:
            raised.add(error)

    @classmethod
    def recall_from_workers(cls) -> None:
        """The process is ending, so nobody will ask for the errors that have only ended a thread or a task."""
        if not all(raised.is_heard() for raised in cls._in_workers.copy().values()):
            judge_living_errors()
        for outbox, raised in cls._in_workers.copy().items():
            if not raised.is_heard():
                outbox._copies.clear()
                outbox._told = False
                cls._owed[outbox] = outbox

    def note_resuming(self) -> None:
        """A job that asks this writer where the stream stands knows what earlier ones have lost."""
        self._namesakes.resumed = max(self._namesakes.resumed, self._number)

    @classmethod
    def only_logged(cls, error: TidewaterError) -> None:
        """If the job was told of a failure by this error, it has not heard after all."""
        if (told := cls._told_by.pop(error, None)) is not None and (outbox := told()) is not None:
            outbox._told = False
            outbox.fail(error)

    def copied_to(self, copy: asyncio.Future[Any], error: TidewaterError) -> None:
        """The failure has been passed to a future of asyncio's, at which the job may never look."""
        self._watch(error)
        self._copies.append(copy)

    def _is_known(self) -> bool:
        # This is the mark by which asyncio itself reports an exception that was never retrieved.
        if any(copy.done() and not copy.cancelled() and not copy._log_traceback for copy in self._copies):
            self._copies.clear()
            self.told()
        return self._told

    def _stop(self, why: str) -> None:
        self.closed = True
        if self._settled is not self._last():
            cause = TidewaterError(ErrorCode.UNAVAILABLE, why)
            self.fail(cause)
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
            if self.loop.in_callback():
                raise self._failure._again()
            raise self.shown(self._failure._again())


class Queued:
    """The batches that one client had queued for some tables when this was made, which a read must not overtake."""

    def __init__(self, loop: Loop, tables: Container[str]) -> None:
        self._marks = {each: each.mark() for each in Outbox.unsettled() if each.loop is loop and each.table in tables}

    async def stored(self) -> None:
        """Waits for them on the loop. The first stream to lose one ends the wait."""

        async def check(outbox: Outbox, mark: int | None) -> None:
            if await outbox.has_lost(mark):
                raise Lost(outbox)

        if self._marks:
            await together(check(outbox, mark) for outbox, mark in self._marks.items())


class Lost(Exception):
    """Carries a stream's failure to the thread that waits. Only there, and not after a timeout, is the job told."""

    def __init__(self, outbox: Outbox) -> None:
        self.report = outbox.report


class _Acknowledgement(Future[int]):
    def __init__(self, outbox: Outbox) -> None:
        super().__init__()
        self._outbox = outbox
        self.set_running_or_notify_cancel()

    def add_done_callback(self, fn: Callable[[Future[int]], object]) -> None:
        """What a callback raises is only logged, so its look at a failure does not count as telling the job."""

        def unheard(done: Future[int]) -> None:
            handled = sys.exception()
            _threads_in_callbacks.append(thread := get_ident())
            try:
                fn(done)
            except Exception as logged:
                for error in errors_in(logged, besides=handled):
                    Outbox.fail_if_refusal(error)
                raise
            finally:
                with suppress(ValueError):  # The callback has forked.
                    _threads_in_callbacks.remove(thread)

        super().add_done_callback(unheard)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not self.done() and timeout is None:
            self._outbox.loop.check_may_wait()
        failure = super().exception(timeout)
        if not isinstance(failure, TidewaterError):
            return failure
        # `asyncio.wrap_future` looks as soon as there is an outcome, and only its frame says on whose behalf.
        caller = sys._getframe(1)
        if caller.f_globals is vars(asyncio.futures) and isinstance(
            copy := caller.f_locals.get("dest"), asyncio.Future
        ):
            self._outbox.copied_to(copy, failure)
        elif caller.f_globals.get("__name__") != Future.__module__:
            # A `wait` for the first exception looks too, and keeps what it sees to itself.
            self._outbox.shown(failure)
        return failure

    def result(self, timeout: float | None = None) -> int:
        self.exception(timeout)
        return super().result()
