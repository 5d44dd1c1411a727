"""What a client believes about the cluster. A wrong belief costs a round trip, never a wrong answer."""

from bisect import bisect_left, bisect_right
from collections import Counter
from random import Random

from .._errors import TidewaterError
from ._protocol import Health, Message, address_of, name_of
from ._timing import TokenBucket

# How many connections one load balancer is asked for, in search of a node that works.
_NAMES_OF_A_DOOR = 3
_TROUBLED = 6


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
    """The addresses that a client knows, how each has behaved lately, and which it may dial."""

    def __init__(self, seeds: list[str], random: Random, zone: str | None = None) -> None:
        self.seeds = seeds
        self.live: list[str] = []
        # The live nodes of the client's own zone.
        self.near: list[str] = []
        self._zone = zone
        self.gone: set[str] = set()
        self.connected: set[str] = set()
        self.silent: set[str] = set()
        # Those that were slow when last heard.
        self.slow: set[str] = set()
        # Those that have said hello, silent or not.
        self.established: set[str] = set()
        # Owners that are being dialled in the background, for which no call waits.
        self.shortcuts: set[str] = set()
        # Connections made ahead of need. Each passes for a node not dialled yet, and a prompt reply for its hello.
        self.spares: set[str] = set()
        self.ever_answered = False
        self.last_fault = ""
        self._random = random
        self._failures_in_a_row: Counter[str] = Counter()
        self._refusing: set[str] = set()
        self._favourite = ""
        # Pays for each dial that is made while another connection is open.
        self._dials = TokenBucket(3, 20)
        # The dials that are neither answered nor late.
        self._dialling: set[str] = set()
        # Those that are given back if they are turned away, which costs no handshake. One that the client drops is not.
        self._returnable: set[str] = set()
        # The seeds at which a node of another name has answered: load balancers, or second names.
        self._doors: set[str] = set()
        self._reached_a_node = False
        self._nodes_missed = 0
        # Since all was last well, a node has been slow, or has been heard again after a silence.
        self._lateness = False

    @property
    def has_few_seeds(self) -> bool:
        return 2 * len(self.seeds) <= len(self.live)

    @property
    def has_any_open(self) -> bool:
        return bool(self.established or self._dialling or self.silent - self.shortcuts)

    @property
    def _is_behind_doors(self) -> bool:
        return bool(self._doors) and not self._reached_a_node

    @property
    def exhausted(self) -> set[str]:
        """The connections that cannot free a stuck call. Through a load balancer each has two names, so none is new."""
        return self.established if self._is_behind_doors else self.slow

    @property
    def wants_spare(self) -> bool:
        """Whether all is well, and one node's failure would leave no connection."""
        if self.spares - self.gone or self._is_behind_doors or self.silent or self.slow:
            return False
        # A connection through a door is established under its node's name too.
        return sum(address_of(name) not in self._doors for name in self.established) == 1

    @property
    def is_away(self) -> bool:
        """Whether the client's zone has a live node, and none of its nodes serves as a prompt relay."""
        return bool(self.near) and (self.is_far(self._favourite) or self._risk(self._favourite) > 0)

    def learn(self, routes: Message) -> None:
        self.gone = self.gone.union(self.live).difference(routes["nodes"])
        self.live = routes["nodes"]
        self.near = [node for node, zone in (routes.get("zones") or {}).items() if zone == self._zone]

    def is_far(self, address: str) -> bool:
        """Whether the client's zone has a live node, and this is not one."""
        return bool(self.near) and address not in self.near

    def is_better_relayed(self, owner: str) -> bool:
        """Whether rows for this owner had better go through the relay, which compresses them as they leave the zone."""
        return self.is_far(owner) and not self.is_away

    def prefer(self, address: str) -> bool:
        """Makes the node the relay if it is connected and prompt, and says whether it did."""
        if fit := self._risk(address) == 0:
            self._favourite = address
        return fit

    def nearest_of(self, some: list[str]) -> str:
        """One of these at random, and of the client's zone if any is."""
        return self._random.choice([node for node in some if node in self.near] or some)

    def greeted_by(self, name: str) -> None:
        """The name that was dialled has said hello, and the live nodes have just been learned from it."""
        address = address_of(name)
        if address in self.seeds and address not in self.live and address not in self.gone:
            self._doors.add(address)
        else:
            self._reached_a_node = True

    def only_way_in(self) -> str | None:
        """The best load balancer, as long as no node has been reached without one."""
        return min(sorted(self._doors), key=self._risk) if self._is_behind_doors else None

    def contacting(self, address: str) -> None:
        """Something is sent to the address, which dials it unless it is open."""
        if not self.is_open(address):
            self._returnable.discard(address)
            if self.has_any_open and self._dials.take():
                self._returnable.add(address)
            self._dialling.add(address)

    def give_up_dials(self, needed: set[str | None]) -> None:
        """The transport soon closes a dial that no call waits for. One that is answered before then becomes a spare."""
        unneeded = (self._dialling | self.silent).intersection(self.live) - self.established - self.shortcuts - needed
        self._dialling -= unneeded
        self.silent -= unneeded
        self.spares |= unneeded

    def changed(self, address: str, health: Health) -> None:
        """A new connection was made for a reason, so it becomes the relay."""
        if address in self.spares and health in (Health.UP, Health.SLOW):
            self._lateness |= address in self.silent
            self.silent.discard(address)
            return
        is_back = health is Health.UP and address in self.silent and address in self.established
        self._lateness |= is_back or health is Health.SLOW
        for state in (self.connected, self.silent):
            state.discard(address)
        if health is not Health.SILENT:
            self.slow.discard(address)
        if health is Health.SILENT:
            self.silent.add(address)
        elif health is Health.CLOSED:
            self.established.discard(address)
            self.spares.discard(address)
        else:
            self.connected.add(address)
            self.shortcuts.discard(address)
            self.ever_answered = True
            if health is Health.SLOW:
                self.slow.add(address)
            if address not in self.established:
                self.established.add(address)
                self._favourite, self._nodes_missed = address, 0
        self._end_dial(address)
        if self.is_open(address):
            self._returnable.discard(address)

    def _end_dial(self, address: str) -> None:
        self._nodes_missed += address in self._dialling and address not in self.established and address in self.live
        self._dialling.discard(address)

    def answered(self, address: str, promptly: bool) -> bool:
        """Returns whether a spare has come into use. One that is late would be no better than a relay that is slow.

        Only a reply clears a node's failures, or one that greets and then drops each call would get no pause.
        """
        if was_spare := address in self.spares and (promptly or not self.established):
            self.spares.remove(address)
            self.changed(address, Health.UP)
        self.ever_answered = True
        self._dialling.discard(address)
        del self._failures_in_a_row[address]
        self._refusing.discard(address)
        return was_spare

    def failed(self, address: str, fault: TidewaterError) -> int:
        """Returns how many times in a row the node has now failed."""
        self._end_dial(address)
        if address in self._returnable:
            self._returnable.remove(address)
            self._dials.give_back()
        self.last_fault = fault.message
        self._failures_in_a_row[address] += 1
        return self._failures_in_a_row[address]

    def distrust(self, address: str) -> None:
        """The node has refused a call that any node can answer, so it is passed over until it answers another."""
        self._refusing.add(address)

    def is_open(self, address: str) -> bool:
        """Whether a call can be sent there without a dial."""
        return address in self.established or any(
            address in state for state in (self.silent, self._dialling, self.shortcuts)
        )

    def is_worth_trying(self, owner: str) -> bool:
        """Whether a first connection may as well go to this owner."""
        has_better = self._is_behind_doors or self.spares - self.gone or self.is_far(owner)
        return not (self.is_troubled(owner) or self.is_open(owner) or has_better)

    def is_late(self, address: str) -> bool:
        return address in self.silent or address in self.slow

    def is_troubled(self, address: str) -> bool:
        return address in self.silent or (address in self._failures_in_a_row and address not in self.connected)

    def choose(self) -> str:
        if self._risk(self._favourite) == 0:
            self._lateness = self._lateness and not self._dials.is_full
            return self._favourite
        return self.choose_except(set()) or self.seeds[0]

    def choose_except(self, avoided: set[str | None]) -> str | None:
        """The likeliest node to answer without a new connection.

        Equals are chosen at random, so that a crowd of clients spreads over them. The choice is kept, or a client would
        connect to them all.
        """
        candidates = {*self.connected, *self._dialling, *self.silent}
        # Rows would reach a spare at once, and it may be as late as the relay. So only the search for routes tries it.
        if not avoided and self.established and self.spares - self.gone:
            candidates -= self.spares
        elif self._may_dial():
            candidates.update(self.live, self.seeds)
            for door in self.seeds if not self.live and len(self.seeds) == 1 else self._doors:
                self._add_names_of(door, candidates)
        candidates -= self.shortcuts.difference(self.seeds)
        # A load balancer that is dialled again may lead to another node.
        candidates -= avoided - {door for door in self._doors if self._is_behind_doors and not self.is_open(door)}
        if not (risks := {address: self._risk(address) for address in candidates}):
            return None
        least = min(risks.values())
        best = sorted(address for address, risk in risks.items() if risk == least)
        chosen = self._favourite if self._favourite in best else self.nearest_of(best)
        if not avoided or self._favourite not in self.connected:
            self._favourite = chosen
        return chosen

    def _may_dial(self) -> bool:
        """Most dials are kept for a sudden silence. After lateness, a silence is probably only more of it."""
        urgent = not self.established or not (self.connected or self._lateness)
        return not self.has_any_open or (self._dials.has_any if urgent else self._dials.is_full)

    def _add_names_of(self, door: str, candidates: set[str]) -> None:
        for number in range(1, _NAMES_OF_A_DOOR):
            if not self.is_open(name_of(door, number)):
                return
            candidates.add(name_of(door, number + 1))

    def _risk(self, address: str) -> int:
        """Behind a load balancer, all the nodes' own addresses together get as many tries as it does."""
        failures = self._failures_in_a_row[address]
        if address in self.silent or address in self._refusing:
            return _TROUBLED + failures
        if address in self.connected:
            return int(address in self.slow)
        if address in self._dialling and (not failures or self._is_behind_doors):
            return 2
        if not self._is_behind_doors:
            if address in self.spares and address in self.live:
                return 3
            return _TROUBLED + failures if failures else 4 if address in self.live else 5
        if address_of(address) in self._doors:
            return _TROUBLED - 2 + failures
        return _TROUBLED + failures + (-1 if address in self.seeds else self._nodes_missed)
