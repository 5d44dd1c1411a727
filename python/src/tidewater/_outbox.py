"""The batches that a stream has taken from a job and not yet answered for."""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import ClassVar, Protocol

from ._errors import ErrorCode, TidewaterError
from ._pipeline import Pipeline


class Loop(Protocol):
    """The thread on which a pipeline lives."""

    patience: float

    def post(self, task: Callable[[], None]) -> None: ...

    def check_may_wait(self) -> None:
        """Raises if waiting for the loop would never end."""
        ...


class Outbox:
    """Thread-safe. An interrupt or a signal handler may cut in anywhere, so no count is kept that both sides change."""

    # Those with a batch under way, or with a failure that the job has not been told of.
    unsettled: ClassVar[set["Outbox"]] = set()

    def __init__(self, pipeline: Pipeline, loop: Loop, buffer_bytes: int) -> None:
        self.loop = loop
        self.name = f'stream "{pipeline.opened["name"]}" of {pipeline.table.name}'
        self.next_offset: int = pipeline.opened["next_offset"]
        self.cursor: str | None = pipeline.opened.get("cursor")
        self.closed = False
        self._pipeline = pipeline
        self._buffer_bytes = buffer_bytes
        self._changed = threading.Condition()
        self._queued_bytes = 0
        self._settled_bytes = 0
        self._failure: TidewaterError | None = None

    def check_open(self) -> None:
        self._raise_failure()
        if self.closed:
            raise TidewaterError(ErrorCode.BAD_REQUEST, "the stream is closed")

    def put(self, rows: memoryview, count: int, cursor: str | None) -> Future[int]:
        acknowledged = _Acknowledgement(self)
        with self._changed:
            self._wait_for(lambda: self._queued_bytes - self._settled_bytes < self._buffer_bytes)
            self.check_open()
            Outbox.unsettled.add(self)
            on_outcome = partial(self._settled, acknowledged, len(rows), cursor)
            self.loop.post(partial(self._pipeline.submit, rows, count, cursor, on_outcome))
            self._queued_bytes += len(rows)
            self.next_offset += count
        return acknowledged

    def _settled(self, future: Future[int], size: int, cursor: str | None, outcome: int | TidewaterError) -> None:
        with self._changed:
            self._settled_bytes += size
            if isinstance(outcome, TidewaterError):
                self._failure = self._failure or outcome
            elif cursor is not None:
                self.cursor = cursor
            if self._failure is None and self._settled_bytes >= self._queued_bytes:
                Outbox.unsettled.discard(self)
            self._changed.notify_all()
        if isinstance(outcome, TidewaterError):
            future.set_exception(outcome)
        else:
            future.set_result(outcome)

    def flush(self, patience: float | None = None) -> int:
        """Waits for the batches so far. With `patience`, it gives up once none has been acknowledged for that long."""
        with self._changed:
            queued, offset = self._queued_bytes, self.next_offset
            while (settled := self._settled_bytes) < queued:
                if not self._wait_for(lambda: self._settled_bytes > settled, patience):
                    self._stop(f"no batch of {self.name} was acknowledged for {patience:g} s")
                    break
            self._raise_failure()
            return offset

    def abandon(self) -> None:
        self._stop("the stream was abandoned before the batch was acknowledged")
        self.told()

    def told(self) -> None:
        """The job knows that batches have failed, and what it does then is its own affair."""
        Outbox.unsettled.discard(self)

    def _stop(self, why: str) -> None:
        self.closed = True
        cause = TidewaterError(ErrorCode.UNAVAILABLE, why)
        with self._changed:
            if self._settled_bytes < self._queued_bytes:
                self._failure = self._failure or cause
                self.loop.post(partial(self._pipeline.fail, cause))

    def _wait_for(self, condition: Callable[[], bool], timeout: float | None = None) -> bool:
        if not condition():
            self.loop.check_may_wait()
        return self._changed.wait_for(condition, timeout)

    def _raise_failure(self) -> None:
        if self._failure is not None:
            self.told()
            raise TidewaterError(self._failure.code, self._failure.message)


class _Acknowledgement(Future[int]):
    def __init__(self, outbox: Outbox) -> None:
        super().__init__()
        self._outbox = outbox
        self.set_running_or_notify_cancel()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        if not self.done() and timeout is None:
            self._outbox.loop.check_may_wait()
        failure = super().exception(timeout)
        if failure is not None:
            self._outbox.told()
        return failure

    def result(self, timeout: float | None = None) -> int:
        self.exception(timeout)
        return super().result()
