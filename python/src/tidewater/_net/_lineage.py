"""Keeps a client with the cluster that it met first.

Another cluster has another id. A copy of the store has the same one, but its nodes and the original's never list each
other's runs.
"""

import asyncio
from collections.abc import Callable

from .._errors import ErrorCode, TidewaterError
from ._protocol import Message

# Each question may cost a handshake.
_REFEREES = 3
_PATIENCE_SECONDS = 2


class Lineage:
    """It lives on one event loop."""

    def __init__(
        self, send: Callable[[str, Message], asyncio.Future[Message]], is_admitted: Callable[[str], bool]
    ) -> None:
        self.runs: dict[str, str] = {}
        self._send = send
        self._is_admitted = is_admitted
        self._cluster: str | None = None
        self.members: list[str] = []
        # The members at which nothing listened when they were last dialled. The runs that were known there have ended.
        self._ended: set[str] = set()
        self._doubted: list[str] = []
        self._questions: dict[asyncio.Future[Message], str] = {}

    def learned(self, routes: Message) -> None:
        """A node that was admitted has told its routes."""
        self._cluster = self._cluster or routes["cluster"]
        self.members = routes["nodes"]
        self.runs.update(_runs_in(routes))
        self._ended.clear()

    def dial_failed(self, address: str, failure: BaseException) -> None:
        """Notes the address if the failure shows that nothing listens there."""
        cause: BaseException | None = failure
        while cause is not None and not isinstance(cause, ConnectionRefusedError):
            cause = cause.__cause__
        if cause is not None and address in self.members:
            self._ended.add(address)

    def headers_for(self, address: str) -> dict[str, str]:
        """A plain request gets no hello, so it names the process that it is meant for, and any other refuses it.

        For a load balancer it names several, of which whoever answers must know one.
        """
        if address in self.runs:
            return {"Tidewater-Run": self.runs[address]}
        some = [self.runs[member] for member in self.members[:8] if member in self.runs]
        return {"Tidewater-Runs": ",".join(some)} if some else {}

    def is_foreign(self, routes: Message) -> bool:
        return bool(self._cluster) and routes.get("cluster") != self._cluster

    async def admit(self, address: str, node: str, routes: Message) -> None:
        """Raises unless what has said hello is of this cluster. Calls then wait, as if the node were down."""
        if "runs" not in routes:
            why = f"{address} runs a release that is too old for this client: upgrade the nodes first"
            raise TidewaterError(ErrorCode.UNAVAILABLE, why)
        if self.is_foreign(routes):
            why = f"{address} belongs to another cluster than the one that this client has been using"
            raise TidewaterError(ErrorCode.UNAVAILABLE, why)
        while self.runs and set(routes["runs"]).isdisjoint(self.runs.values()):
            known = dict(self.runs)
            is_member = (
                None
                if self._have_all_restarted(node, routes)
                else await self._inquire(address, node, _runs_in(routes).get(node))
            )
            if is_member:
                break
            if is_member is not None:
                why = f"the cluster does not count {address} among its nodes: it may be running on a copy of the store"
                raise TidewaterError(ErrorCode.UNAVAILABLE, why)
            # Nobody is left to ask, as after a restart of every node. The first to come is believed about the rest.
            if known == self.runs:
                self.runs.clear()
        self.learned(routes)

    def _have_all_restarted(self, node: str, routes: Message) -> bool:
        """Whether every other member has refused a connection, and the greeting names a new run at its address.

        Each referee would then be in the same doubt as the greeter, so asking would only cost a restarting cluster
        thousands of handshakes.
        """
        return all(member in self._ended and member in routes["nodes"] for member in self.members if member != node)

    async def _inquire(self, address: str, node: str, run: str | None) -> bool | None:
        """Whether the first node that has an opinion counts the run as a member."""
        # A question to a node that is itself in doubt would never leave.
        for question, referee in self._questions.items():
            if referee == address:
                question.cancel()
        self._doubted.append(address)
        others = [member for member in self.members if member != node and member not in self._doubted]
        referees = sorted(others, key=lambda member: not self._is_admitted(member))[:_REFEREES]
        asked = {self._send(referee, {"op": "status"}): referee for referee in referees}
        self._questions |= asked
        waiting = set(asked)
        try:
            while waiting:
                ended, waiting = await asyncio.wait(
                    waiting, timeout=_PATIENCE_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
                if not ended:
                    break
                opinions = {_opinion_in(question, asked[question], run) for question in ended} - {None}
                if opinions:
                    return any(opinions)
            return None
        finally:
            self._doubted.remove(address)
            for question in asked:
                question.cancel()
                del self._questions[question]


def _runs_in(routes: Message) -> dict[str, str]:
    return dict(zip(routes["nodes"], routes["runs"], strict=True))


def _opinion_in(question: asyncio.Future[Message], referee: str, run: str | None) -> bool | None:
    """A node that is cut from its store cannot learn of a new peer, so it has none."""
    if question.cancelled() or question.exception() or question.result().get("result") != "status":
        return None
    nodes = question.result()["nodes"]
    if any(node["run"] == run for node in nodes):
        return True
    return False if any(node["address"] == referee and node["store_reachable"] for node in nodes) else None
