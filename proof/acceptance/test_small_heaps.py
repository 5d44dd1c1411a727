"""A node with a small heap turns away what it has no room for, and lives."""

import resource
import socket
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

from frail import FrailCluster

DEPLOYED_JVM = True


def test_connections_that_each_hold_a_long_url_do_not_end_a_node(frail: FrailCluster) -> None:
    _, descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptors, descriptors))
    frail.heap_mib = 256
    frail.start_nodes()
    node = urlsplit(frail.urls[0])

    with ExitStack() as held:
        for _ in range(min(6000, descriptors - 200)):
            connection = held.enter_context(socket.create_connection((node.hostname, node.port or 0), 60))
            with suppress(ConnectionError):
                connection.sendall(b"GET /" + b"a" * 60_000)
        frail.run("table", "list")

    assert not [log for log in frail.directory.glob("*.log") if "MemoryError" in log.read_text()]
