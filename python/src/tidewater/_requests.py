"""Unanswered calls, and which of them may share a request."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from ._errors import TidewaterError
from ._protocol import Message

_MAX_CALLS = 5000
_MAX_ROW_BYTES = 4 << 20

# A stream's batches are parted unwillingly, since one that overtakes another has to be sent again.
MAX_STREAM_BYTES = 32 << 20


@dataclass(eq=False)
class Pending:
    call: Message
    position: int
    order: int
    result: asyncio.Future[Message]
    on_retry: Callable[[TidewaterError], None] | None
    refusals: int = 0
    attempts_in_doubt: int = 0
    group: "Group | None" = None

    def fail(self, cause: TidewaterError) -> None:
        if not self.result.done():
            self.result.set_exception(cause)

    def report(self, cause: TidewaterError) -> None:
        if self.on_retry is not None:
            self.result.get_loop().call_soon(self.on_retry, cause)


@dataclass(eq=False)
class Group:
    """Calls that wait for the same thing: one request's answer, the end of one pause, or an owner."""

    address: str | None
    in_doubt: bool = False
    calls: set[Pending] = field(default_factory=set)
    request: asyncio.Task[None] | None = None
    timer: asyncio.TimerHandle | None = None

    def add(self, pending: Pending) -> None:
        self.calls.add(pending)
        pending.group = self

    def disband(self) -> list[Pending]:
        """Stops the timer and the request, and gives back the calls."""
        if self.timer is not None:
            self.timer.cancel()
        if self.request is not None:
            self.request.cancel()
        members = list(self.calls)
        self.calls.clear()
        for pending in members:
            pending.group = None
        return members


def divide(calls: list[Pending]) -> Iterator[list[Pending]]:
    """A request is answered when its slowest call is, so a home's watches and other watches each travel apart."""
    lanes: defaultdict[bool | None, list[Pending]] = defaultdict(list)
    for pending in calls:
        lanes[pending.call["tablet"] == 0 if pending.call["op"] == "watch" else None].append(pending)
    for lane in lanes.values():
        request: list[Pending] = []
        total = 0
        for pending in lane:
            size = len(pending.call.get("rows", b"")) + len(pending.call.get("cursor") or "")
            if request and (len(request) == _MAX_CALLS or total + size > _most_bytes(request[-1].call, pending.call)):
                yield request
                request, total = [], 0
            request.append(pending)
            total += size
        yield request


def _most_bytes(before: Message, call: Message) -> int:
    one_stream = all(before.get(key) == call.get(key) for key in ("op", "table", "stream"))
    return MAX_STREAM_BYTES if one_stream else _MAX_ROW_BYTES
