"""The record: gzipped JSON Lines, one event for each request with its reply."""

import gzip
import json
import queue
import re
import threading
import time
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, TextIO

Json = dict[str, Any]

PYTHON_CLIENT = "the Python client"  # stands for the node, which the library does not tell
NO_REPLY = "no_reply"
MALFORMED = "malformed"
UNREADABLE = "unreadable"  # the store gave a stock reader its files, and it could not read them
OLD_FILES = re.compile(
    "v-3o-|-f5[1357]-"
)  # docs/readers.md: stock readers may misread a version with this in its location
UNKNOWN_OUTCOMES = frozenset({NO_REPLY, MALFORMED, "moved", "unavailable", "replaying", "busy", "internal"})


def outcome(reply: Json) -> str:
    """An error's code, or else the kind of result."""
    return str(reply.get("code") if reply.get("result") == "error" else reply.get("result"))


@dataclass
class Event:
    """`sent` and `done` come from one process's monotonic clock, so they order events whatever other clocks say."""

    kind: str
    sent: float
    done: float
    request: Json = field(default_factory=dict)
    reply: Json = field(default_factory=dict)
    node: str = ""
    direct: bool = False

    @property
    def outcome(self) -> str:
        return outcome(self.reply)

    def __str__(self) -> str:
        where = f" {'at' if self.direct else 'through'} {self.node}" if self.node else ""
        return f"{self.kind} of {self.request.get('table', 'the cluster')}{where} [{self.sent:.3f}, {self.done:.3f}]"


class Recorder:
    """Appends events from any thread. Its own thread compresses them, or a wait for that would count as a call's."""

    def __init__(self, path: Path, origin: float | None = None) -> None:
        self.path = path
        self.origin = origin or time.monotonic()
        file = gzip.open(path, "wt", compresslevel=3)  # noqa: SIM115 - it lives until close()
        self._lines: queue.SimpleQueue[str | None] = queue.SimpleQueue()
        self._failure: OSError | None = None
        self._writer = threading.Thread(target=self._write_lines, args=(file,), daemon=True)
        self._writer.start()
        self._lock = threading.Lock()
        self._open: dict[int, Event] = {}

    def now(self) -> float:
        return time.monotonic() - self.origin

    def begin(self, kind: str, request: Json, node: str, direct: bool = False) -> Event:
        """Call it before sending, since a request may take effect though its reply never comes."""
        event = Event(kind, self.now(), 0, request, {}, node, direct)
        with self._lock:
            self._open[id(event)] = event
        return event

    def finish(self, event: Event, reply: Json) -> None:
        line = _line(replace(event, done=self.now(), reply=reply))
        with self._lock:
            self._open.pop(id(event), None)
            self._lines.put(line)

    def add(self, kind: str, sent: float, request: Json, reply: Json, node: str = "") -> None:
        self.finish(Event(kind, sent, 0, request, {}, node), reply)

    def note(self, kind: str, **details: Any) -> None:
        self.add(kind, self.now(), details, {})

    def absorb(self, other: Path) -> None:
        """Moves in the events of a closed record that has the same origin."""
        with gzip.open(other, "rt") as lines:
            self._lines.put(lines.read())
        other.unlink()

    def add_span(self, kind: str, began: float, ended: float, request: Json) -> None:
        """For what happened elsewhere, at these times of the wall clock."""
        shift = self.now() - time.time()
        self.write(Event(kind, began + shift, ended + shift, request))

    def write(self, event: Event) -> None:
        self._lines.put(_line(event))

    def close(self) -> None:
        unanswered = {"result": NO_REPLY, "message": "still open at the end"}
        with self._lock:
            for each in self._open.values():
                self.write(replace(each, done=self.now(), reply=unanswered))
            self._lines.put(None)
        self._writer.join()
        if self._failure:
            raise self._failure

    def _write_lines(self, file: TextIO) -> None:
        try:
            with file:
                file.writelines(iter(self._lines.get, None))
        except OSError as failure:
            self._failure = failure


def _line(event: Event) -> str:
    return json.dumps(vars(event), separators=(",", ":")) + "\n"


def read_record(path: Path) -> list[Event]:
    with gzip.open(path, "rt") as lines:
        return [Event(**json.loads(line)) for line in lines]
