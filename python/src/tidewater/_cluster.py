"""What a client believes about the cluster. A wrong belief costs a round trip, never a wrong answer."""

from bisect import bisect_left, bisect_right
from collections import Counter
from random import Random

from ._errors import TidewaterError
from ._protocol import Health, Message


class RouteTable:
    def __init__(self) -> None:
        self.routes: list[Message] = []

    def owner_of(self, position: int) -> str | None:
        index = bisect_right(self.routes, position, key=lambda route: route["start"]) - 1
        return self.routes[index].get("address") if index >= 0 and position < self.routes[index]["end"] else None

    def learn_all(self, routes: list[Message]) -> bool:
        """Returns whether anything changed."""
        changes = [self.learn(route) for route in routes]
        return any(changes)

    def learn(self, route: Message) -> bool:
        """Takes in one route. A node that knows no owner does not erase one that is known."""
        start, end = route["start"], route["end"]
        first = bisect_right(self.routes, start, key=lambda known: known["end"])
        last = bisect_left(self.routes, end, key=lambda known: known["start"])
        covered = self.routes[first:last]
        if start >= end or any(route.items() <= known.items() for known in covered):
            return False
        before = [known | {"end": start} for known in covered[:1] if known["start"] < start]
        after = [known | {"start": end} for known in covered[-1:] if known["end"] > end]
        self.routes[first:last] = [*before, route, *after]
        return True


class Nodes:
    """The addresses that a client knows, and how each has behaved lately."""

    def __init__(self, seeds: list[str], random: Random) -> None:
        self.seeds = seeds
        self.live: list[str] = []
        self.gone: set[str] = set()
        self.connected: set[str] = set()
        self.silent: set[str] = set()
        self.ever_answered = False
        self.last_fault = ""
        self._random = random
        self._failures_in_a_row: Counter[str] = Counter()
        self._refusing: set[str] = set()
        self._favourite = ""

    def changed(self, address: str, health: Health) -> None:
        self.connected.discard(address)
        self.silent.discard(address)
        if health is Health.UP:
            self.connected.add(address)
            self.ever_answered = True
        elif health is Health.SILENT:
            self.silent.add(address)

    def answered(self, address: str) -> None:
        """Only a reply clears a node's failures, or one that greets and then drops each call would get no pause."""
        self.ever_answered = True
        del self._failures_in_a_row[address]
        self._refusing.discard(address)

    def failed(self, address: str, fault: TidewaterError) -> int:
        """Returns how many times in a row the node has now failed."""
        self.last_fault = fault.message
        self._failures_in_a_row[address] += 1
        return self._failures_in_a_row[address]

    def distrust(self, address: str) -> None:
        """The node has refused a call that any node can answer, so it is passed over until it answers another."""
        self._refusing.add(address)

    def is_troubled(self, address: str) -> bool:
        return address in self.silent or (address in self._failures_in_a_row and address not in self.connected)

    def choose(self) -> str:
        return self.choose_except(set()) or self.seeds[0]

    def choose_except(self, avoided: set[str | None]) -> str | None:
        """The likeliest node to answer without a new connection.

        Equals are chosen at random, so that a crowd of clients spreads over them. The choice is kept, or a client would
        connect to them all.
        """
        live = set(self.live)
        risks = {address: self._risk(address, live) for address in {*self.connected, *live, *self.seeds} - avoided}
        if not risks:
            return None
        least = min(risks.values())
        if risks.get(self._favourite) != least:
            self._favourite = self._random.choice(sorted(address for address, risk in risks.items() if risk == least))
        return self._favourite

    def _risk(self, address: str, live: set[str]) -> int:
        if self.is_troubled(address) or address in self._refusing:
            return 3 + self._failures_in_a_row[address]
        return 0 if address in self.connected else 1 if address in live else 2
