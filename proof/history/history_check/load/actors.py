"""The threads of a load, each of which must finish."""

import sys
import threading
import time
import traceback
from collections.abc import Callable

from history_check.load.client import Client


class Actors:
    def __init__(self, client: Client) -> None:
        self._client = client
        self._running: dict[threading.Thread, str] = {}

    def start(self, name: str, work: Callable[[], object]) -> None:
        self._running[self._client.spawn(work)] = name

    def repeat(self, name: str, copies: int, pause_seconds: float, step: Callable[[], object]) -> None:
        def loop() -> None:
            while self._client.pause(pause_seconds):
                step()

        for _ in range(copies):
            self.start(name, loop)

    def settle(self, seconds: float) -> bool:
        """Records which of them finish in that time, and says whether all did."""
        deadline = time.monotonic() + seconds
        finished = True
        while self._running:
            thread, name = self._running.popitem()
            thread.join(max(0, deadline - time.monotonic()))
            stuck = thread.is_alive()
            self._client.recorder.note("task", name=name, finished=not stuck, at=_whereabouts(thread) if stuck else [])
            finished &= not stuck
        return finished


def _whereabouts(thread: threading.Thread) -> list[str]:
    frame = sys._current_frames().get(thread.ident or 0)
    steps = traceback.extract_stack(frame) if frame else []
    return [f"{step.name}:{step.lineno}" for step in steps if "history_check" in step.filename]
