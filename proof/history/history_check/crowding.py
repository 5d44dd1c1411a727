"""Records when this machine has no core to spare, since a wait at such a time says nothing about the cluster."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from history_check.record import Recorder

PRESSURE = Path("/proc/pressure/cpu")
# The share of time in which some thread that could run has no core.
MOST_PRESSURE = 0.3


@contextmanager
def recording_crowds(recorder: Recorder) -> Iterator[None]:
    """Where the kernel does not report its pressure, nothing is recorded, and every wait is judged."""
    ended = threading.Event()

    def watch() -> None:
        began, before = recorder.now(), _seconds_waited()
        while not ended.wait(1):
            now, waited = recorder.now(), _seconds_waited()
            if waited - before > MOST_PRESSURE * (now - began):
                recorder.add("crowded", began, {}, {})
            began, before = now, waited

    threading.Thread(target=watch, daemon=True).start()
    try:
        yield
    finally:
        ended.set()


def _seconds_waited() -> float:
    try:
        return int(PRESSURE.read_text().splitlines()[0].rpartition("total=")[2]) / 1e6
    except OSError:
        return 0
