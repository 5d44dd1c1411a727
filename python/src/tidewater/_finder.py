"""Finds new owners."""

import asyncio
import math
from random import Random
from typing import Protocol

from ._cluster import Nodes, RouteTable
from ._errors import ErrorCode, TidewaterError
from ._protocol import Message
from ._timing import AFTER_EARLY_REPLY, now

_WAIT_MILLIS = 5000
_SUSPECT_AFTER = 3.5
_WARY_WAIT_MILLIS = 500
_QUICK_ANSWER = 0.25
_QUICK_SUCCESSION = 2.0


class Listener(Protocol):
    def in_doubt(self, address: str | None = None) -> bool: ...

    def overdue(self) -> bool: ...

    def routes_changed(self) -> None: ...

    def routes_refused(self, refusal: TidewaterError) -> None: ...


class RouteFinder:
    """While any call is in doubt, keeps one long poll open at another node, which answers when a route changes."""

    def __init__(self, nodes: Nodes, table: RouteTable, random: Random, listener: Listener) -> None:
        self._nodes = nodes
        self._table = table
        self._random = random
        self._listener = listener
        self._polling: asyncio.Task[None] | None = None
        self._trusted: str | None = None
        self._suspicion: asyncio.TimerHandle | None = None
        self._listed: int | None = None
        self._quick_polls = 0
        self._fruitless_polls = 0
        self._last_start = -math.inf

    def look(self) -> None:
        """Makes sure that a poll is open, for every route in doubt, and not at a node that is in doubt itself."""
        too_narrow = self._listed not in (None, len(self._table.used_starts)) and self._listener.in_doubt()
        if too_narrow or (self._trusted is not None and self._listener.in_doubt(self._trusted)):
            self.stop()
        if (self._polling is None or self._polling.done()) and self._listener.in_doubt():
            self._polling = asyncio.create_task(self._poll_while_in_doubt())

    def stop(self) -> None:
        if self._polling is not None:
            self._polling.cancel()
        self._polling = self._trusted = self._listed = None

    async def _poll_while_in_doubt(self) -> None:
        while self._listener.in_doubt():
            if now() - self._last_start > _QUICK_SUCCESSION:
                self._quick_polls = 0
            self._last_start = now()
            await self._poll()
            self._quick_polls = self._quick_polls + 1 if now() - self._last_start < _QUICK_ANSWER else 0
            if self._quick_polls > 1:
                await asyncio.sleep(AFTER_EARLY_REPLY.after(self._quick_polls - 1, self._random))

    async def _poll(self) -> None:
        try:
            reply = await self._nodes.inquire(self._call_for)
        except TidewaterError as refusal:
            self._trusted = self._listed = None
            self._listener.routes_refused(refusal)
            return
        self._trusted = self._listed = None
        self._nodes.live = reply["nodes"]
        changed = self._table.learn_all(reply["routes"])
        self._fruitless_polls = self._fruitless_polls + 1 if not changed and self._listener.in_doubt() else 0
        if changed:
            self._listener.routes_changed()

    def _suspect(self) -> None:
        """A takeover would be over by now, so the polled node may be frozen too."""
        if self._trusted is not None and self._listener.overdue():
            self._nodes.failed(self._trusted, TidewaterError(ErrorCode.UNAVAILABLE, f"{self._trusted} did not answer"))
            self.stop()
            self.look()

    def _call_for(self, address: str) -> Message:
        if not self._listener.in_doubt():
            # A poll outlives its doubt, to serve the next one, but it is not carried on to further nodes.
            self.stop()
        wary = any(self._nodes.risks(address))
        self._trusted = None if wary else address
        if self._suspicion is not None:
            self._suspicion.cancel()
        stretch = self._nodes.patience.stretch
        self._suspicion = asyncio.get_running_loop().call_later(stretch(_SUSPECT_AFTER), self._suspect)
        # A node that answered and knew of no change is slow rather than frozen, and more polls would slow it further.
        wary_wait = int(stretch(_WARY_WAIT_MILLIS << min(self._fruitless_polls, 4)))
        wait = min(wary_wait, _WAIT_MILLIS) if wary else _WAIT_MILLIS
        used = self._table.used()
        self._listed = len(self._table.used_starts)
        return {"op": "routes", "doubted": used, "wait_millis": wait if used else 0}
