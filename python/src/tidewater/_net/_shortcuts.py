"""Decides when an owner is worth a connection of its own, and when a writer needs a spare.

Each is dialled in the background, and calls go on through the relay until it answers, so an address that cannot be
reached costs no time.
"""

import asyncio
from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random

from ._cluster import Nodes
from ._protocol import ROUTES, Message, Transport
from ._timing import Backoff, TokenBucket, now

# A second of this costs a relay about as much as a handshake costs the owner.
_LARGE_BYTES_A_SECOND = 256 << 10
# How long a writer goes without a spare. It grows with each try, since a node may be out of reach, or have no room.
_ALONE = Backoff(10.0, 300.0)
_AGAIN_AFTER_S = 5
_PROBE_PATIENCE_S = 0.3


def _succeeded(question: asyncio.Future[Message]) -> bool:
    """Nobody waits for it, and asyncio would log a failure that was never looked at."""
    return not question.cancelled() and question.exception() is None


class Shortcuts:
    def __init__(
        self,
        transport: Transport,
        nodes: Nodes,
        random: Random,
        answered: Callable[[str, float], None],
        relay_through: Callable[[str], bool],
    ) -> None:
        self._relay_through = relay_through
        self._answered = answered
        self._transport = transport
        self._nodes = nodes
        self._dials = TokenBucket(8, 20)
        self._dialled_at: dict[str, float] = {}
        self._relayed_bytes: Counter[str] = Counter()
        self._counted_from = now()
        self._settled_at: float | None = None
        self._settle_after = random.uniform(60, 300)
        self._homeward_at = 0.0
        self._random = random
        self._spare_waits = 0
        self._spare_wait = self._alone_since = 0.0
        self._probe: asyncio.Future[Message] | None = None
        self._probe_ends_at: float | None = None

    def wrote(self, owner: str, size: int) -> None:
        """Told of each write.

        A job whose relay owns none of its tables moves to a node that does, which spreads jobs as their tables are
        spread. It takes minutes over that, unless all jobs have been given the same few URLs.
        """
        time = now()
        crowded = self._settled_at is None and self._nodes.has_few_seeds
        if self._settled_at is None:
            self._settled_at = self._homeward_at = time
            self._await_spare(time)
        nodes = self._nodes
        if time >= self._homeward_at if nodes.is_away else crowded and nodes.is_far(owner):
            node = nodes.nearest_of(nodes.near) if nodes.is_far(owner) else owner
            asyncio.get_running_loop().call_soon(self._turn_to, node)
            self._await_home(time)
        elif not nodes.is_away:
            self._await_home(time)
        if nodes.is_far(owner):
            return
        if owner in nodes.established:
            self._settled_at = time
        elif self._is_large(owner, size, time) or crowded or time - self._settled_at >= self._settle_after:
            self._settled_at = time
            self.dial(owner)

    def _await_home(self, time: float) -> None:
        """A zone's jobs all leave their relay in one instant. They come back over a minute, so as not to swamp it."""
        self._homeward_at = time + self._settle_after / 5

    def _turn_to(self, node: str) -> None:
        if node not in self._nodes.established and node not in self._nodes.spares:
            self.dial(node)
        elif not self._relay_through(node):
            self._ask(node).add_done_callback(lambda _: self._relay_through(node))

    def bypass_relay(self, owner: str) -> None:
        """The relay may be cut from this owner."""
        if self._nodes.is_better_relayed(owner):
            asyncio.get_running_loop().call_soon(self._turn_to, owner)
        else:
            self.dial(owner)

    def stored(self, promptly: bool) -> None:
        """Told of each acknowledgement.

        Without a spare, all the jobs of a node that fails would shake hands just when the others have least time. So it
        is dialled while they are prompt.
        """
        time = now()
        if not promptly or not self._nodes.wants_spare:
            self._alone_since = time
        elif self._spare_waits and time - self._alone_since >= self._spare_wait:
            self._await_spare(time)
            if others := [node for node in self._nodes.live if not self._nodes.is_open(node)]:
                self._nodes.spares.add(spare := self._nodes.nearest_of(others))
                self._transport.send(spare, ROUTES).add_done_callback(_succeeded)

    def reconnected(self) -> None:
        """Time without any connection does not count towards a spare, or every job would dial one as an outage ends."""
        self._alone_since = now()

    def _await_spare(self, time: float) -> None:
        self._spare_waits += 1
        self._alone_since, self._spare_wait = time, _ALONE.after(self._spare_waits, self._random)

    def _is_large(self, owner: str, size: int, time: float) -> bool:
        if time - self._counted_from >= 1:
            self._counted_from = time
            self._relayed_bytes.clear()
        self._relayed_bytes[owner] += size
        return self._relayed_bytes[owner] >= _LARGE_BYTES_A_SECOND

    def dial(self, owner: str) -> asyncio.Future[Message] | None:
        """Returns what ends when the dial has, if one is made."""
        self._dialled_at = {each: then for each, then in self._dialled_at.items() if now() - then < _AGAIN_AFTER_S}
        nodes = self._nodes
        if nodes.slow and not self._dials.is_full:
            return None
        if nodes.is_open(owner) or owner in nodes.gone or owner in self._dialled_at or not self._dials.take():
            return None
        self._dialled_at[owner] = now()
        nodes.shortcuts.add(owner)
        return self._ask(owner)

    def _ask(self, node: str) -> asyncio.Future[Message]:
        question = self._transport.send(node, ROUTES)
        question.add_done_callback(partial(self._ended, node, now()))
        return question

    def _ended(self, owner: str, sent_at: float, question: asyncio.Future[Message]) -> None:
        if _succeeded(question):
            self._answered(owner, sent_at)
        self._nodes.shortcuts.discard(owner)

    async def way_to(self, node: str) -> tuple[str, list[str]]:
        """Where a plain request for that node should go, and which nodes may then be serving it."""
        if self._nodes.only_way_in() is not None:
            if self._probe_ends_at is None:
                self._probe_ends_at = now() + _PROBE_PATIENCE_S
                unopened = [each for each in (node, *self._nodes.live) if not self._nodes.is_open(each)]
                self._probe = self.dial(unopened[0]) if unopened else None
            if self._probe is not None and now() < self._probe_ends_at:
                await asyncio.wait([self._probe], timeout=self._probe_ends_at - now())
        door = self._nodes.only_way_in()
        return (node, [node]) if door is None else (door, self._nodes.live)
