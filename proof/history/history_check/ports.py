"""Reserves loopback ports as the Java class `Ports` does, so that no two test clusters are given the same one."""

import random
import socket
from contextlib import suppress
from pathlib import Path

_HOST = "127.0.0.1"

# The TCP port must stay free for its process, so the UDP port of the same number is held, until this process ends.
_reservations: list[socket.socket] = []


def free_port() -> int:
    """Below the ports that the system hands out, one of which would be taken before its process binds it."""
    highest = min(max(_first_outgoing_port(), 16_000), 32_000)
    for port in random.SystemRandom().sample(range(highest - 12_000, highest), 12_000):
        reservation = socket.socket(type=socket.SOCK_DGRAM)
        with suppress(OSError):
            reservation.bind((_HOST, port))
            socket.create_server((_HOST, port)).close()
            _reservations.append(reservation)
            return port
        reservation.close()
    raise AssertionError("no port is free")


def _first_outgoing_port() -> int:
    try:
        return int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    except OSError:
        return 49_152
