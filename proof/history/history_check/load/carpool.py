"""Gathers the calls of several writers into one request, as a job with many streams does."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future

from history_check.record import Json

Call = tuple[Json, Json]  # the request, and the note that is recorded with it

GATHER_SECONDS = 0.05


class Carpool:
    def __init__(self, send: Callable[[list[Call]], list[Json]]) -> None:
        self._send = send
        self._lock = threading.Lock()
        self._calls: list[Call] = []
        self._replies: Future[list[Json]] = Future()

    def ride(self, calls: list[Call]) -> list[Json]:
        """Sends `calls` in order, with whatever others come meanwhile. The first caller drives."""
        with self._lock:
            first, replies = len(self._calls), self._replies
            self._calls += calls
        if first == 0:
            time.sleep(GATHER_SECONDS)
            with self._lock:
                gathered, self._calls, self._replies = self._calls, [], Future()
            replies.set_result(self._send(gathered))
        return replies.result()[first : first + len(calls)]
