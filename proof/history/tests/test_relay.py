"""A relay must not hide from a node that nothing is listening at its peer's address."""

import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from history_check.cluster import HOST, RELAY
from history_check.ports import free_port


def is_refused(port: int) -> bool:
    with socket.socket() as caller:
        try:
            caller.connect((HOST, port))
        except ConnectionRefusedError:
            return True
        except ConnectionResetError:  # it stopped listening just then
            pass
    return False


def wait_until(condition: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)


def test_it_refuses_connections_while_its_target_does(tmp_path: Path) -> None:
    port, target = free_port(), free_port()
    (tmp_path / "target").write_text(str(target))
    with subprocess.Popen([sys.executable, "-I", RELAY, HOST, str(port), tmp_path / "target"]) as relay:
        try:
            for _ in range(2):
                with socket.create_server((HOST, target)):
                    wait_until(lambda: not is_refused(port), "the relay to listen")
                wait_until(lambda: is_refused(port), "the relay to refuse")
            assert relay.poll() is None
        finally:
            relay.kill()
