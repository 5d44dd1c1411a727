"""One connection to each node that is used, however late it answers."""

import asyncio

from .._errors import ErrorCode, TidewaterError
from ._connection import Connection, Dial
from ._lineage import Lineage
from ._protocol import Health, Message, Watcher
from ._refusals import HandshakeRefusals


class Links:
    """A `Transport`. It lives on one event loop."""

    watcher: Watcher

    def __init__(self, dial: Dial) -> None:
        self._dial = dial
        self._closed = False
        self._by_address: dict[str, Connection] = {}
        self._refusals = HandshakeRefusals()
        self.lineage = Lineage(self.send, self._is_admitted)

    def send(self, address: str, call: Message) -> asyncio.Future[Message]:
        if self._closed:
            return asyncio.get_running_loop().create_future()
        connection = self._by_address.get(address)
        if connection is None or connection.closed:
            connection = self._by_address[address] = Connection(address, self._dial, self)
        return connection.send(call)

    def close(self, cause: TidewaterError) -> None:
        """Calls that are sent again afterwards go nowhere."""
        self._closed = True
        for connection in self._by_address.values():
            connection.close(cause)

    def ticked(self) -> None:
        """A node signs nothing for a connection that has been closed while it waited. One is left to fall back on."""
        if any(connection.is_in_use for connection in self._by_address.values()):
            connections = [each for each in dict.fromkeys(self._by_address.values()) if not each.closed]
            for each in sorted(connections, key=lambda each: each.used_at):
                if each.is_spare and (not each.greeted or sum(other.greeted for other in connections) > 2):
                    each.close(TidewaterError(ErrorCode.UNAVAILABLE, "the connection was not needed"))

    def _is_admitted(self, address: str) -> bool:
        return address in self._by_address and self._by_address[address].greeted

    async def admit(self, connection: Connection, node: str, routes: Message) -> None:
        if self.lineage.is_foreign(routes):
            self.watcher.met_stranger(connection.address)
        await self.lineage.admit(connection.address, node, routes)

    def judge(self, connection: Connection, cause: TidewaterError) -> TidewaterError:
        self.lineage.dial_failed(connection.address, cause)
        now = asyncio.get_running_loop().time()
        return self._refusals.judge(connection.address, cause, self.lineage.members, now)

    def greeted(self, connection: Connection, node: str, routes: Message) -> None:
        """A seed is often another name for a node, which should not get a second connection under its own."""
        if node not in self._by_address or self._by_address[node].closed:
            self._by_address[node] = connection
        self.watcher.learned(connection.address, routes)
        self.changed(connection, Health.UP)

    def pushed(self, routes: Message) -> None:
        self.lineage.learned(routes)
        self.watcher.learned(None, routes)

    def answered(self, reply: Message) -> None:
        if reply.get("result") == "routes":
            self.lineage.learned(reply)

    def changed(self, connection: Connection, health: Health) -> None:
        for address in [address for address, each in self._by_address.items() if each is connection]:
            self.watcher.changed(address, health)
