"""One connection to each node that is used, however late it answers."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from ._connection import PING_LIMIT, Connection, Socket
from ._errors import TidewaterError
from ._protocol import Health, Message, Watcher


class Links:
    """A `Transport`. It lives on one event loop."""

    watcher: Watcher

    def __init__(self, dial: Callable[[str], Awaitable[Socket]]) -> None:
        self._dial = dial
        self._closed = False
        self._by_address: dict[str, Connection] = {}

    def send(self, address: str, call: Message) -> asyncio.Future[Message]:
        if self._closed:
            return asyncio.get_running_loop().create_future()
        connection = self._by_address.get(address)
        if connection is None or connection.closed:
            ping_limit = PING_LIMIT if connection is None else connection.ping_limit
            connection = self._by_address[address] = Connection(address, partial(self._dial, address), self, ping_limit)
        return connection.send(call)

    def close(self, cause: TidewaterError) -> None:
        """Calls that are sent again afterwards go nowhere."""
        self._closed = True
        for connection in self._by_address.values():
            connection.close(cause)

    def greeted(self, connection: Connection, node: str, routes: Message) -> None:
        """A seed is often another name for a node, which should not get a second connection under its own."""
        if node not in self._by_address or self._by_address[node].closed:
            self._by_address[node] = connection
        self.watcher.learned(connection.address, routes)
        self.changed(connection, Health.UP)

    def pushed(self, routes: Message) -> None:
        self.watcher.learned(None, routes)

    def changed(self, connection: Connection, health: Health) -> None:
        for address in [address for address, each in self._by_address.items() if each is connection]:
            self.watcher.changed(address, health)
