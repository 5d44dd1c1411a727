"""What a client believes about the cluster. A wrong belief costs a round trip, never a wrong answer."""

import asyncio
import itertools
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable
from random import Random

from ._errors import ErrorCode, TidewaterError
from ._protocol import RING_SIZE, Message, Transport, exchange, wait_of
from ._timing import DOUBT_AFTER, REQUEST_TIMEOUT, RETRY, Patience, now


class RouteTable:
    def __init__(self) -> None:
        self.routes: list[Message] = []
        self.used_starts: set[int] = set()

    def used(self) -> list[Message]:
        """The routes that `owner_of` has given an answer from: a handful for a job, however large the cluster."""
        return [route for route in self.routes if route["start"] in self.used_starts]

    def owner_of(self, position: int) -> str | None:
        index = bisect_right(self.routes, position, key=lambda route: route["start"]) - 1
        if index < 0:
            return None
        self.used_starts.add(self.routes[index]["start"])
        return self.routes[index].get("address")

    def learn_all(self, routes: list[Message]) -> bool:
        """Takes in a node's whole view, unless it has holes. Returns whether anything changed."""
        if [*(route["start"] for route in routes), RING_SIZE] != [0, *(route["end"] for route in routes)]:
            return False
        changes = [self.learn(route) for route in routes]
        return any(changes)

    def learn(self, route: Message) -> bool:
        """Takes in one route. A node that knows no owner does not erase one that is known."""
        start, end = route["start"], route["end"]
        for known in self.routes:
            if known == route or ("address" not in route and route.items() <= known.items()):
                return False
        before = [known | {"end": min(known["end"], start)} for known in self.routes if known["start"] < start]
        after = [known | {"start": max(known["start"], end)} for known in self.routes if known["end"] > end]
        self.routes = [*before, route, *after]
        return True


class Nodes:
    """The addresses that a client knows, and how each has behaved lately."""

    def __init__(self, seeds: list[str], transport: Transport, random: Random, doubted: Callable[[str], bool]) -> None:
        self.seeds = seeds
        self.live: list[str] = []
        self.ever_answered = False
        self.last_fault = ""
        self.patience = Patience()
        self._transport = transport
        self._random = random
        self._doubted = doubted
        self._failures_in_a_row: Counter[str] = Counter()

    async def send(self, address: str, calls: list[Message], timeout: float) -> list[Message]:
        wait = max(map(wait_of, calls))
        due = now() + wait
        try:
            async with asyncio.timeout(timeout + wait):
                replies = await exchange(self._transport, address, calls)
        except TimeoutError:
            raise TidewaterError(ErrorCode.UNAVAILABLE, f"{address} did not answer") from None
        self.ever_answered = True
        self.patience.answered(now() - due)
        del self._failures_in_a_row[address]
        return replies

    def failed(self, address: str, fault: TidewaterError) -> int:
        """Returns how many times in a row the node has now failed."""
        self.last_fault = fault.message
        self._failures_in_a_row[address] += 1
        return self._failures_in_a_row[address]

    def risks(self, address: str) -> tuple[bool, bool, bool]:
        """Reasons to expect no answer from the node, gravest first."""
        return address in self._failures_in_a_row, self._doubted(address), address not in self.live

    async def inquire(self, call_for: Callable[[str], Message]) -> Message:
        """Puts a question that any node can answer to one node after another, until one does."""
        silences = 0
        rounds = itertools.count(1)
        while True:
            untried = list(dict.fromkeys(self.live + self.seeds))
            # Equals are chosen at random, so that a crowd of clients spreads over them.
            self._random.shuffle(untried)
            while untried:
                address = min(untried, key=self.risks)
                untried.remove(address)
                # One silent node is probably frozen. More mean that the cluster or this process is slow.
                patience = min(REQUEST_TIMEOUT, self.patience.stretch(DOUBT_AFTER) * (1 << min(silences, 10)))
                try:
                    [reply] = await self.send(address, [call_for(address)], patience)
                    if reply["result"] == "error":
                        raise TidewaterError.from_reply(reply)
                    return reply
                except TidewaterError as fault:
                    if not fault.code.retryable:
                        raise
                    silences += isinstance(fault.__context__, TimeoutError)
                    self.failed(address, fault)
            await asyncio.sleep(RETRY.after(next(rounds), self._random))
