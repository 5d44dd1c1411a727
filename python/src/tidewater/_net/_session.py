"""The thread on which a client's protocol runs."""

import asyncio
import concurrent.futures
import os
import sys
import threading
import time
from collections.abc import Awaitable, Callable, Container, Coroutine
from contextlib import suppress
from dataclasses import dataclass
from random import Random
from typing import Any, TypeVar
from weakref import WeakSet

from .._errors import ErrorCode, TidewaterError
from .._write._outbox import Lost, Outbox, Queued
from .._write._own_reads import OwnReads
from .._write._pipeline import Pipeline
from ._http import Http
from ._links import Links
from ._router import Router
from ._store import FileSource, Store
from ._token import Token

T = TypeVar("T")

_PATIENCE_WITHOUT_TIMEOUT = 30.0


@dataclass(frozen=True)
class Settings:
    seeds: list[str]
    token: Token
    ca_file: str | None
    connect_timeout: float | None
    files: FileSource = "store"
    cut_nanoseconds: bool = False
    zone: str | None = None


def _closed() -> TidewaterError:
    return TidewaterError(ErrorCode.UNAVAILABLE, "the client is closed")


def _cut_off(outbox: Outbox) -> TidewaterError:
    return TidewaterError(ErrorCode.UNAVAILABLE, outbox.loss("a callback went on appending while the client closed"))


def _all_of(failures: dict[Outbox, TidewaterError]) -> TidewaterError:
    """One error that names each stream. The code is the first one's."""
    lines = [outbox.loss(str(failure)) for outbox, failure in failures.items()]
    return TidewaterError(next(iter(failures.values())).code, "\n".join(lines))


class _Loop(asyncio.SelectorEventLoop):
    """Looks names up on threads of its own. The usual executor refuses work once the main thread has ended."""

    def run_in_executor(self, executor: Any, func: Callable[..., T], *args: Any) -> asyncio.Future[T]:  # type: ignore[override]
        outcome: concurrent.futures.Future[T] = concurrent.futures.Future()
        outcome.set_running_or_notify_cancel()

        def run() -> None:
            try:
                outcome.set_result(func(*args))
            except Exception as failure:
                outcome.set_exception(failure)

        try:
            threading.Thread(target=run, name="tidewater-helper", daemon=True).start()
        except RuntimeError:
            # Python 3.12 starts no thread while it exits.
            run()
        return asyncio.wrap_future(outcome, loop=self)


class Session:
    """An event loop with its router and connections. It belongs to the process that started it.

    It is not closed at exit, since other exit handlers may still use it.
    """

    def __init__(self, settings: Settings) -> None:
        self.process = os.getpid()
        self.settings = settings
        self.seeds = frozenset(settings.seeds)
        self.patience = settings.connect_timeout or _PATIENCE_WITHOUT_TIMEOUT
        self.reads = OwnReads()
        self._pipelines: WeakSet[Pipeline] = WeakSet()
        self._lock = threading.RLock()
        self._closed = False
        started: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._thread = threading.Thread(target=self._run_loop, args=[started], name="tidewater", daemon=True)
        self.check_may_wait()
        self._thread.start()
        started.result()

    def _run_loop(self, started: concurrent.futures.Future[None]) -> None:
        try:
            with asyncio.Runner(loop_factory=_Loop) as runner:
                runner.run(self._serve(started))
        except Exception as failure:
            if started.done():
                raise
            started.set_exception(failure)

    async def _serve(self, started: concurrent.futures.Future[None]) -> None:
        self._loop = asyncio.get_running_loop()
        self._stop = asyncio.Event()
        settings = self.settings
        try:
            self.http = Http(settings.token, settings.ca_file, settings.zone)
        except OSError as unusable:
            raise TidewaterError(ErrorCode.BAD_REQUEST, f"cannot read {settings.ca_file}: {unusable}") from None
        self.store = Store(settings.files, settings.ca_file)
        links = Links(self.http.dial)
        self.http.headers_for = links.lineage.headers_for
        self.router = Router(settings.seeds, links, Random(), settings.connect_timeout, settings.zone)
        started.set_result(None)
        try:
            await self._stop.wait()
        finally:
            # A callback that calls `sys.exit` ends the loop too, and nobody may be left waiting for it.
            # A signal handler that closes the client may have cut in while its own thread held the lock.
            if not self._closed:
                with self._lock:
                    self._closed = True
            await asyncio.sleep(0)
            for pipeline in list(self._pipelines):
                pipeline.fail(_closed())
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            links.close(_closed())
            await asyncio.gather(*tasks, return_exceptions=True)
            await self.http.close()
            await self.store.close()

    async def open_stream(self, table: str, name: str, epoch: int) -> Pipeline:
        pipeline = await Pipeline.open(self.router, table, name, epoch)
        self._pipelines.add(pipeline)
        return pipeline

    def _check_process(self) -> None:
        """It comes before any lock, which a fork may have copied while another thread held it."""
        if self.process != os.getpid():
            raise TidewaterError(ErrorCode.BAD_REQUEST, "a stream or scan cannot be used after a fork: open it again")

    def in_callback(self) -> bool:
        return threading.current_thread() is self._thread

    def check_may_wait(self) -> None:
        self._check_process()
        if self.in_callback():
            raise RuntimeError("a callback cannot wait for the client that runs it")
        if sys.is_finalizing():
            raise RuntimeError("Python has stopped its threads, and the client's among them")

    def post(self, task: Callable[[], None]) -> None:
        self._check_process()
        with self._lock:
            if self._closed:
                raise _closed()
            self._loop.call_soon_threadsafe(task)

    def await_callbacks(self, seconds: float) -> None:
        """A batch's callbacks run after its waiters are woken."""
        if not self.in_callback() and not sys.is_finalizing():
            reached = threading.Event()
            with suppress(TidewaterError):
                self.post(reached.set)
                reached.wait(seconds)

    def submit(self, begin: Callable[[], Coroutine[Any, Any, T]]) -> concurrent.futures.Future[T]:
        self.check_may_wait()
        with self._lock:
            if self._closed:
                raise _closed()
            return asyncio.run_coroutine_threadsafe(begin(), self._loop)

    def start(self, begin: Callable[[], Coroutine[Any, Any, T]], timeout: float | None = None) -> Callable[[], T]:
        """Starts a coroutine, and gives a function that waits for it and cancels it on a timeout or an interrupt."""
        future = self.submit(begin)

        def wait() -> T:
            try:
                return future.result(timeout)
            except concurrent.futures.CancelledError:
                raise _closed() from None
            finally:
                future.cancel()

        return wait

    def run(self, begin: Callable[[], Coroutine[Any, Any, T]], timeout: float | None = None) -> T:
        return self.start(begin, timeout)()

    def run_after_queued(
        self, tables: Container[str], begin: Callable[[], Awaitable[T]], timeout: float | None = None
    ) -> T:
        """Runs an operation once the batches that are queued for these tables are stored, and raises if one is not."""
        queued = Queued(self, tables)

        async def in_turn() -> T:
            await queued.stored()
            return await begin()

        try:
            return self.run(in_turn, timeout)
        except Lost as lost:
            raise lost.report() from None

    def close(self, *, flush: bool) -> None:
        """With `flush`, it first waits for the streams' batches, and raises if any is not stored."""
        if self.process != os.getpid() or sys.is_finalizing():
            return
        elsewhere = not self.in_callback()
        failures: dict[Outbox, TidewaterError] = {}
        try:
            if not flush:
                for outbox in self._unsettled():
                    outbox.interrupt()
            elif elsewhere:
                failures = self._flush(self._unsettled())
                began = time.monotonic()
                while (later := self._fed_by_callbacks(failures)) and time.monotonic() - began < self.patience:
                    failures |= self._flush(later)
        finally:
            with self._lock:
                if not self._closed:
                    self._closed = True
                    self._loop.call_soon_threadsafe(self._stop.set)
        if elsewhere:
            self._thread.join()
            if flush:
                failures |= {outbox: _cut_off(outbox) for outbox in self._fed_by_callbacks(failures)}
        if len(failures) > 1:
            raise _all_of(failures) from ExceptionGroup("the failure of each stream", list(failures.values()))
        if failures:
            raise next(iter(failures.values()))

    def _unsettled(self) -> list[Outbox]:
        """Leaves out those whose loss has been raised already."""
        return [each for each in Outbox.unsettled() if each.loop is self and not (each.lost_by and each.raised)]

    def _fed_by_callbacks(self, failed: Container[Outbox]) -> list[Outbox]:
        """A callback cannot wait for what it appends, as another thread can."""
        return [outbox for outbox in self._unsettled() if outbox.fed_by_callbacks and outbox not in failed]

    def _flush(self, outboxes: list[Outbox]) -> dict[Outbox, TidewaterError]:
        failures = {}
        for outbox in outboxes:
            try:
                outbox.flush(self.patience)
                if outbox.lost_by is not None:
                    failures[outbox] = outbox.report()
            except TidewaterError as failure:
                failures[outbox] = failure
        self.await_callbacks(self.patience)
        return failures
