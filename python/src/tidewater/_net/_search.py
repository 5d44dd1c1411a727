"""Finds new owners."""

import asyncio
from functools import partial
from random import Random
from typing import Protocol

from .._errors import TidewaterError
from ._cluster import Nodes
from ._protocol import ROUTES, Message, Transport, reply_of
from ._timing import RETRY, Backoff, now

_SPACING = Backoff(1.0, 30.0)


class Stuck(Protocol):
    def stuck_at(self) -> set[str | None]:
        """The nodes at which calls wait that a new route might free, with None for calls that have no owner."""
        ...

    def learned(self, greeter: str | None, routes: Message) -> None: ...

    def contacting(self, address: str) -> None:
        """Told of each node that something is sent to."""
        ...

    def answered(self, address: str, sent_at: float) -> None:
        """Told of each node that replies."""
        ...

    def fail_unrouted(self, cause: TidewaterError) -> None: ...


class RouteSearch:
    """While calls are stuck, asks one other node after another for the routes.

    Nodes push a new route as soon as they know it, so this mostly sees to a healthy connection for it to come by.
    """

    def __init__(self, calls: Stuck, transport: Transport, nodes: Nodes, random: Random) -> None:
        self._calls = calls
        self._transport = transport
        self._nodes = nodes
        self._random = random
        self._asked: set[str | None] = set()
        self._next: asyncio.TimerHandle | None = None
        # The questions under way, each of which keeps its connection open.
        self._questions: set[asyncio.Future[Message]] = set()
        self._latest: asyncio.Future[Message] | None = None
        self._rounds = self._failures = 0

    def start(self) -> None:
        if self._next is None:
            self._look_after(0)

    def stop_unless_stuck(self) -> bool:
        """Returns whether the search is over."""
        if self._next is not None and not self._calls.stuck_at():
            self.stop()
        return self._next is None

    def stop(self) -> None:
        for waiting in (self._next, *self._questions):
            if waiting is not None:
                waiting.cancel()
        self._next = self._latest = None
        self._rounds = self._failures = 0
        self._asked.clear()

    def _look_after(self, delay: float) -> None:
        if self._next is not None:
            self._next.cancel()
        self._next = asyncio.get_running_loop().call_later(delay, self._look)

    def _look(self) -> None:
        if not (stuck := self._calls.stuck_at()):
            self.stop()
            return
        if (address := self._nodes.choose_except(self._asked | stuck | self._nodes.exhausted)) is None:
            self._asked.clear()
            address = self._nodes.choose()
        # Thousands of jobs lose a node in one instant, and those that will be told of its standby need not ask.
        if self._rounds or address not in self._nodes.connected:
            self._asked.add(address)
            self._calls.contacting(address)
            self._latest = self._transport.send(address, ROUTES)
            self._questions.add(self._latest)
            self._latest.add_done_callback(partial(self._answered, address, now()))
        # A node that is slow to answer is not given up, but the next is asked beside it.
        self._rounds += 1
        self._look_after(_SPACING.after(self._rounds + 1, self._random))

    def _answered(self, address: str, sent_at: float, question: asyncio.Future[Message]) -> None:
        self._questions.discard(question)
        if question.cancelled():
            return
        try:
            if (reply := reply_of(ROUTES, question.result()))["result"] == "error":
                raise TidewaterError.from_reply(reply)
        except TidewaterError as fault:
            if question is self._latest:
                self._failed(address, fault)
            return
        self._calls.answered(address, sent_at)
        self._calls.learned(None, reply)
        self.stop_unless_stuck()

    def _failed(self, address: str, fault: TidewaterError) -> None:
        if not fault.code.retryable:
            self._calls.fail_unrouted(fault)
            return
        self._nodes.failed(address, fault)
        self._rounds = 0
        other = self._nodes.choose_except(self._asked)
        if other is not None and not self._nodes.is_troubled(other) and other not in self._calls.stuck_at():
            # Every node gets one try before the first pause.
            self._look_after(0)
        else:
            self._failures += 1
            self._look_after(RETRY.after(self._failures, self._random))
