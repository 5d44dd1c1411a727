"""The faults that `check-local` inflicts on the processes and folders of `tidewater dev`."""

import os
import random
import shutil
import signal
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPConnection
from itertools import cycle
from pathlib import Path
from urllib.parse import urlsplit

from history_check.load.client import Client

QUICK = ["freeze", "kill", "cut", "stop", "wipe", "freeze", "kill the store", "cut", "freeze", "kill all"]
# A shard's heir starts to follow it only once ownership has been still for some seconds.
AFTER_A_CALM = ["stutter and kill", "outrun the heirs", "old disk", "stutter", "freeze", "torn disk", "cut", "stop"]
CALM_SECONDS = 10


def _tell_store(verb: str, route: str) -> None:
    with closing(HTTPConnection(urlsplit(os.environ["AWS_ENDPOINT_URL"]).netloc)) as store:
        store.request(verb, f"/_admin/{route}")
        if (status := store.getresponse().status) >= 300:
            raise RuntimeError(f"the blob service answered {status} to {verb} {route}")


class Faults:
    """One fault at a time, every kind in turn. `tidewater dev` starts again whatever dies."""

    def __init__(self, client: Client, folder: Path, longest_freeze: float) -> None:
        self._longest_freeze = longest_freeze
        self._client = client
        self._folder = folder
        self._nodes = [f"node-{index}" for index in range(len(client.wire.nodes))]
        self._thread: threading.Thread | None = None

    def start(self) -> None:
        self._thread = self._client.spawn(self._run)

    def stop(self) -> None:
        self._client.stopping.set()
        if self._thread:
            self._thread.join()

    def _run(self) -> None:
        for fault, calm in cycle([(each, 0) for each in QUICK] + [(each, CALM_SECONDS) for each in AFTER_A_CALM]):
            if not self._recover() or self._client.stopping.wait(calm):
                return
            node = random.choice(self._nodes)
            self._client.recorder.note("fault", fault=fault, node=node)
            with suppress(ProcessLookupError, FileNotFoundError):  # it is being started again
                self._inflict(fault, node)

    def _recover(self) -> bool:
        """Waits until all serve, or a slow machine would see faults and no work. False once the load has ended."""
        while not self._client.stopping.wait(1) and not self._all_serve():
            pass
        return self._client.pause(4)

    def _all_serve(self) -> bool:
        try:
            _tell_store("GET", "stats")
        except OSError:
            return False
        wire = self._client.wire
        return not any(wire.send(node, "/readyz", None, lambda _: {}) for node in wire.nodes)

    def _inflict(self, fault: str, node: str) -> None:
        match fault:
            case "freeze":
                with self._frozen(node, then=signal.SIGCONT):
                    self._client.stopping.wait(random.choice([1, 3, 6, self._longest_freeze]))
            case "cut":
                _tell_store("PUT", f"cuts/{node}")  # a node's name is its access key id
                self._client.stopping.wait(random.choice([3, 6, 12]))
                _tell_store("DELETE", f"cuts/{node}")
            case "wipe":
                with self._frozen(node, then=signal.SIGKILL):
                    shutil.rmtree(self._folder / node, ignore_errors=True)
            case "kill":
                os.kill(self._pid(node), signal.SIGKILL)
            case "stop":
                os.kill(self._pid(node), signal.SIGTERM)
            case "kill the store":
                os.kill(self._pid("blob"), signal.SIGKILL)
            case "kill all":
                for each in self._nodes:
                    os.kill(self._pid(each), signal.SIGKILL)
            case "stutter":
                self._stutter(node)
            case "stutter and kill":
                self._stutter(node)
                self._inflict("kill", node)
            case "outrun the heirs":
                self._outrun_the_heirs(node)
            case "old disk":
                self._bring_back_an_old_disk(node)
            case "torn disk":
                with self._frozen(node, then=signal.SIGKILL):
                    for file in (each for each in (self._folder / node).rglob("*") if each.is_file()):
                        os.truncate(file, random.randint(0, file.stat().st_size))

    def _stutter(self, node: str) -> None:
        """Pauses that make the node late with its pings, and mostly end before it counts as dead."""
        for _ in range(random.randint(1, 5)):
            with self._frozen(node, then=signal.SIGCONT):
                self._client.stopping.wait(random.uniform(0.3, 1.5))
            self._client.pause(1)

    def _outrun_the_heirs(self, node: str) -> None:
        """The others read a late node's logs and freeze. It writes on and trims what they read, and then it dies."""
        with ExitStack() as heirs:
            with self._frozen(node, then=signal.SIGCONT):
                self._client.stopping.wait(random.uniform(0.4, 1))
                for other in (each for each in self._nodes if each != node):
                    heirs.enter_context(self._frozen(other, then=signal.SIGCONT))
            self._client.stopping.wait(random.uniform(0.3, 3))
            self._inflict("kill", node)

    def _bring_back_an_old_disk(self, node: str) -> None:
        disk, copy = self._folder / node, self._folder / "old-disk"
        with self._frozen(node, then=signal.SIGCONT):
            shutil.copytree(disk, copy, dirs_exist_ok=True)
        self._client.stopping.wait(random.uniform(2, 8))
        with self._frozen(node, then=signal.SIGKILL):
            shutil.rmtree(disk)
            copy.rename(disk)

    @contextmanager
    def _frozen(self, node: str, then: signal.Signals) -> Iterator[None]:
        pid = self._pid(node)
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, then)

    def _pid(self, name: str) -> int:
        return int((self._folder / f"{name}.pid").read_text())
