"""The faults that `check-local` inflicts on its cluster's processes and folders."""

import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager, suppress
from http.client import HTTPConnection
from itertools import cycle
from math import inf
from urllib.parse import urlsplit

from history_check.clouds import NOT_ON_AZURITE
from history_check.cluster import STORE, Cluster, Quirks, link
from history_check.load import reads
from history_check.load.client import Client
from history_check.load.wire import Wire

QUICK = [
    "freeze",
    "kill the placer",
    "cut the placer",
    "stop",
    "wipe",
    "freeze the placer",
    "kill the store",
    "isolate the placer",
    "slow bucket",
    "kill all",
    "add a bucket",
    "cut a link",
    "stranger",
    "lose a bucket and kill",
    "clock ahead",
    "isolate",
    "copy",
    "other settings",
    "clock behind",
    "false successes",
]
# A shard's standby starts to follow it only once ownership has been still for some seconds.
AFTER_A_CALM = [
    "stutter and kill",
    "outrun the standbys",
    "old disk",
    "stutter",
    "freeze",
    "torn disk",
    "cut",
    "stop",
    "kill",
]
ONLY_BY_NAME = ["double the placer", "freeze a mover", "kill a mover"]
AT_THE_PLACER = " the placer"
NOT_FOR_OLD_BUILDS = {"false successes", "stranger", "copy", "clock ahead", "clock behind", "other settings"}
CALM_SECONDS = 10
SLOW_BUCKET_SECONDS = 8
RECOVERY_SECONDS = 60
FAULTS_AT_EACH_LEVEL = 2  # once the last node has been replaced
LEVEL_SECONDS = 120
# More than the quick `retention` and `history`, so that a node that trusted its clock would delete at once.
CLOCK_ERROR_SECONDS = 30
OTHER_SETTINGS = ["retention=1s", "merge-age=1s", "pack-interval=5s", "gather=20ms", "merges-per-version=1"]


class Faults:
    """One fault at a time, every kind in turn. A fault ends when every process answers again."""

    def __init__(
        self,
        client: Client,
        cluster: Cluster,
        longest_freeze: float,
        upgrade_after: float | None,
        one_round: slice | None,
        only: list[str],
    ) -> None:
        """With `one_round`, the load ends when it has met that part of the kinds. `only` replaces the list of kinds."""
        self._only = only
        self._one_round = one_round
        self._longest_freeze = longest_freeze
        self._upgrade_after = upgrade_after
        self._client = client
        self._cluster = cluster
        self._folder = cluster.folder
        self._nodes = cluster.nodes
        self._urls = dict(zip(cluster.nodes, cluster.urls, strict=True))
        self._thread: threading.Thread | None = None

    def start(self) -> None:
        self._thread = self._client.spawn(self._run)

    def stop(self) -> None:
        self._client.stopping.set()
        if self._thread:
            self._thread.join()

    def await_service(self, seconds: float, route: str = "/readyz") -> bool:
        deadline = time.monotonic() + seconds
        while not self._all_answer(route) and time.monotonic() < deadline:
            time.sleep(0.2)
        return time.monotonic() < deadline

    def _run(self) -> None:
        try:
            self._inflict_in_turn()
        finally:
            self._client.stopping.set()

    def _inflict_in_turn(self) -> None:
        recorder = self._client.recorder
        upgrade_at = recorder.now() + (self._upgrade_after or inf)
        kinds = [(each, 0) for each in QUICK] + [(each, CALM_SECONDS) for each in AFTER_A_CALM]
        kinds = [(each, 0 if each in QUICK else CALM_SECONDS) for each in self._only] or kinds
        kinds = [each for each in kinds if not (self._cluster.cloud.is_azure and each[0] in NOT_ON_AZURITE)]
        since_the_roll = 0
        for fault, calm in kinds[self._one_round] if self._one_round else cycle(kinds):
            # It waits until all serve, or a slow machine would see faults and no work.
            self.await_service(RECOVERY_SECONDS)
            if self._client.stopping.wait(1 + calm) or not self._client.pause(4):
                break
            node = self._placer() if fault.endswith(AT_THE_PLACER) else random.choice(self._nodes)
            if recorder.now() > upgrade_at and (old := self._cluster.old_nodes()):
                fault, node = "roll" if self._cluster.rolls else "upgrade", old[0]
            elif fault in NOT_FOR_OLD_BUILDS and self._cluster.old_nodes():
                continue
            self._record(fault, node)
            if fault == "roll":
                upgrade_at = recorder.now() + (self._upgrade_after or inf)
            if self._cluster.rolls and not self._one_round and not self._cluster.old_nodes():
                since_the_roll += 1
                if since_the_roll == FAULTS_AT_EACH_LEVEL + 1:
                    self._await_the_next_level()
                if since_the_roll > 2 * FAULTS_AT_EACH_LEVEL:
                    break
        # On a slow machine the time may be up first.
        while old := self._cluster.old_nodes():
            self._record("roll" if self._cluster.rolls else "upgrade", old[0])

    def _await_the_next_level(self) -> None:
        """There is none if both builds know the same."""
        recorder = self._client.recorder
        began = recorder.now()
        while not self._cluster.has_raised_its_level() and recorder.now() < began + LEVEL_SECONDS:
            if not self._client.pause(2):
                return
        if self._cluster.has_raised_its_level():
            recorder.note("level_raised")

    def _placer(self) -> str:
        """Any node while none is named, as in an older build."""
        names = dict(zip(self._cluster.urls, self._nodes, strict=True))
        placer = reads.find_placer(self._client)
        return names[placer] if placer else random.choice(self._nodes)

    def _record(self, fault: str, node: str) -> None:
        event = self._client.recorder.begin("fault", {"fault": fault, "node": node}, "")
        with suppress(FileNotFoundError):  # it is being started again
            self._inflict(fault.removesuffix(AT_THE_PLACER), node)
        self.await_service(RECOVERY_SECONDS, "/healthz")
        self._client.recorder.finish(event, {})

    def _all_answer(self, route: str) -> bool:
        try:
            if not self._cluster.cloud.is_azure:
                self._tell_store("GET", "stats")
        except OSError:
            return False
        wire = self._client.wire
        return not any(wire.send(node, route, None, lambda _: {}) for node in wire.nodes)

    def _tell_store(self, verb: str, route: str) -> None:
        with closing(HTTPConnection(urlsplit(self._cluster.endpoint).netloc)) as store:
            store.request(verb, f"/_admin/{route}")
            if (status := store.getresponse().status) >= 300:
                raise RuntimeError(f"the blob service answered {status} to {verb} {route}")

    def _inflict(self, fault: str, node: str) -> None:
        match fault:
            case "freeze":
                with self._frozen(node):
                    self._client.stopping.wait(random.choice([1, 3, 6, self._longest_freeze]))
            case "cut":
                self._tell_store("PUT", f"cuts/{node}")  # a node's name is its access key id
                self._client.stopping.wait(random.choice([3, 6, 12]))
                self._tell_store("DELETE", f"cuts/{node}")
            case "false successes":
                self._tell_store("PUT", "profile/false-200")
                self._client.stopping.wait(random.choice([3, 6]))
                self._tell_store("PUT", f"profile/{self._cluster.blob_profile}")
            case "wipe":
                with self._cluster.down(signal.SIGKILL, [node]):
                    shutil.rmtree(self._folder / node, ignore_errors=True)
            case "kill" | "stop" | "kill the store":
                sign = signal.SIGTERM if fault == "stop" else signal.SIGKILL
                with self._cluster.down(sign, [STORE if fault == "kill the store" else node]):
                    pass
            case "kill all":
                with self._cluster.down(signal.SIGKILL, self._nodes):
                    began = self._client.recorder.now()
                    self._client.stopping.wait(3)
                    self._client.recorder.add("all_down", began, {}, {})
            case "add a bucket":
                self._cluster.add_bucket()
            case "cut a link" | "isolate":
                peers = [each for each in self._nodes if each != node]
                with self._cut(node, peers if fault == "isolate" else peers[:1]):
                    self._client.stopping.wait(random.choice([3, 6, 12]))
            case "lose a bucket and kill":
                with self._frozen(random.choice(self._cluster.buckets)):
                    self._inflict("kill", node)
                    self._client.stopping.wait(random.choice([3, 6, 12]))
            case "slow bucket":
                with self._a_slow_bucket():
                    self._client.stopping.wait(SLOW_BUCKET_SECONDS)
            case "freeze a mover" | "kill a mover":
                with self._a_slow_bucket():
                    self._inflict(fault.removesuffix(" a mover"), self._await_a_mover() or node)
            case "double":
                self._double_the_placer(node)
            case "stranger" | "copy":
                self._impersonate(node, by_a_copy=fault == "copy")
            case "clock ahead":
                self._run_a_while_with(node, Quirks(clock_error_seconds=CLOCK_ERROR_SECONDS))
            case "clock behind":
                self._run_a_while_with(node, Quirks(clock_error_seconds=-CLOCK_ERROR_SECONDS))
            case "other settings":
                self._run_a_while_with(node, Quirks(OTHER_SETTINGS))
            case "upgrade":
                with self._cluster.down(random.choice([signal.SIGTERM, signal.SIGKILL]), self._nodes):
                    self._cluster.upgrade(self._nodes)
            case "roll":
                with self._cluster.down(signal.SIGTERM, [node]):
                    self._cluster.upgrade([node])
            case "stutter":
                self._stutter(node)
            case "stutter and kill":
                self._stutter(node)
                self._inflict("kill", node)
            case "outrun the standbys":
                self._outrun_the_heirs(node)
            case "old disk":
                self._bring_back_an_old_disk(node)
            case "torn disk":
                with self._cluster.down(signal.SIGKILL, [node]):
                    for file in (each for each in (self._folder / node).rglob("*") if each.is_file()):
                        os.truncate(file, random.randint(0, file.stat().st_size))

    def _await_a_mover(self) -> str | None:
        """The first node that is seen to move a log. It has others to move, and has yet to trim the old bucket."""
        wire, deadline = self._client.wire, time.monotonic() + 2 * SLOW_BUCKET_SECONDS
        before = {name: reads.logs_moved(wire, url) for name, url in self._urls.items()}
        while self._client.pause(0.2) and time.monotonic() < deadline:
            for name, url in self._urls.items():
                if reads.logs_moved(wire, url) > before[name]:
                    return name
        return None

    def _double_the_placer(self, node: str) -> None:
        """It is frozen until the others have a new one, and wakes where it can reach the store and not them."""
        peers, old = [each for each in self._nodes if each != node], self._urls[node]
        with self._cut(node, peers), ThreadPoolExecutor() as asker:
            with self._frozen(node):
                placers = self._await_one_placer(peers)
                carries_on = asker.submit(reads.is_placer, self._client.wire, old)
                self._client.stopping.wait(0.2)
            reply = {"placers": [*placers, old] if carries_on.result() else placers}
            self._client.recorder.add("rival_placers", self._client.recorder.now(), {}, reply)
            self._client.stopping.wait(random.choice([1, 3, 6]))
        self._await_one_placer(self._nodes)

    def _await_one_placer(self, nodes: list[str]) -> list[str]:
        recorder = self._client.recorder
        event = recorder.begin("placers", {"among": nodes}, "")
        while True:
            poll = reads.poll_placers(self._client.wire, [self._urls[each] for each in nodes])
            if (
                len(poll["named"]) == 1 and poll["named"] == poll["placers"]
            ) or recorder.now() > event.sent + RECOVERY_SECONDS:
                recorder.finish(event, poll)
                return list(poll["placers"])
            time.sleep(0.2)

    def _impersonate(self, node: str, by_a_copy: bool) -> None:
        store, copy = self._cluster.cloud.url("lake-0", "stranger"), None
        if by_a_copy:
            store, copy = self._cluster.store, self._folder / f"copy-{time.monotonic_ns()}"
            with self._frozen(STORE):
                shutil.copytree(self._folder / STORE, copy)
        with self._cluster.impostor(node, store, copy) as url:
            wire, deadline = (
                Wire([url], self._cluster.token, self._cluster.ca_file),
                time.monotonic() + RECOVERY_SECONDS,
            )
            while wire.send(url, "/healthz", None, lambda _: {}) and self._client.pause(0.4):
                if time.monotonic() > deadline:
                    raise RuntimeError(f"the impostor at {url} did not start")
            self._client.stopping.wait(6)

    def _run_a_while_with(self, node: str, quirks: Quirks) -> None:
        with self._cluster.down(signal.SIGKILL, [node]):
            self._cluster.quirks[node] = quirks
        self.await_service(RECOVERY_SECONDS)
        self._client.stopping.wait(12)
        with self._cluster.down(signal.SIGKILL, [node]):
            self._cluster.quirks[node] = Quirks()

    def _stutter(self, node: str) -> None:
        """Pauses that make the node late with its pings, and mostly end before it counts as dead."""
        for _ in range(random.randint(1, 5)):
            with self._frozen(node):
                self._client.stopping.wait(random.uniform(0.3, 1.5))
            self._client.pause(1)

    def _outrun_the_heirs(self, node: str) -> None:
        """The others read a late node's logs and freeze. It writes on and trims what they read, and then it dies."""
        with ExitStack() as standbys:
            with self._frozen(node):
                self._client.stopping.wait(random.uniform(0.4, 1))
                for other in (each for each in self._nodes if each != node):
                    standbys.enter_context(self._frozen(other))
            self._client.stopping.wait(random.uniform(0.3, 3))
            self._inflict("kill", node)

    def _bring_back_an_old_disk(self, node: str) -> None:
        disk, copy = self._folder / node, self._folder / "old-disk"
        with self._frozen(node):
            shutil.copytree(disk, copy, dirs_exist_ok=True)
        self._client.stopping.wait(random.uniform(2, 8))
        with self._cluster.down(signal.SIGKILL, [node]):
            shutil.rmtree(disk)
            copy.rename(disk)

    def _cut(self, node: str, peers: list[str]) -> AbstractContextManager[None]:
        return self._frozen(*(each for peer in peers for each in (link(node, peer), link(peer, node))))

    @contextmanager
    def _a_slow_bucket(self) -> Iterator[None]:
        bucket = random.choice(self._cluster.buckets)
        self._cluster.send(bucket, signal.SIGUSR1)
        yield
        self._cluster.send(bucket, signal.SIGUSR2)

    @contextmanager
    def _frozen(self, *names: str) -> Iterator[None]:
        try:
            for name in names:
                self._cluster.send(name, signal.SIGSTOP)
            yield
        finally:
            for name in names:
                self._cluster.send(name, signal.SIGCONT)
