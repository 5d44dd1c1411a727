"""Backs the local cluster up and restores it, with the commands of docs/backup.md."""

import itertools
import json
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from history_check.cluster import Cluster
from history_check.load.wire import Wire
from history_check.record import NO_REPLY, Json

NOT_FINISHED_YET = 75
# A first run and then a few changes, so that a restore has some to apply.
_STEPS_FOLLOWED = 4


class LocalVault:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._backup = cluster.cloud.url("vault", "history")
        self._stores = (cluster.cloud.url("vault", f"restored-{index}") for index in itertools.count())
        self._store = next(self._stores)

    def back_up(self, killed_after: float | None) -> Json:
        cluster = self._cluster
        source = [f"--store={cluster.store}", f"--endpoint={cluster.endpoints}"]
        arguments = ["backup", *source, f"--to={self._backup}", "--keep-runs=20s"]
        if random.random() < 0.5:
            return self._run(arguments, killed_after)
        began_millis, rounds = time.time() * 1000, itertools.count(1)

        def has_followed(line: str) -> bool:
            step = json.loads(line) if line.startswith("{") else {}
            return step.get("as_of_millis", 0) > began_millis and next(rounds) >= _STEPS_FOLLOWED

        following = [*arguments, "--follow", "--every=500ms", "--run-every=3s", "--json"]
        return _outcome(lambda: cluster.command_until(following, has_followed, killed_after))

    def restore(self, killed_after: float | None) -> Json:
        return self._run(["restore", f"--from={self._backup}", f"--store={self._store}"], killed_after)

    @contextmanager
    def serving(self) -> Iterator[Wire]:
        store, self._store = self._store, next(self._stores)
        with self._cluster.another(store) as url:
            yield Wire([url], self._cluster.token, self._cluster.ca_file)

    def _run(self, arguments: list[str], killed_after: float | None) -> Json:
        return _outcome(lambda: self._cluster.command(arguments, killed_after))


def _outcome(command: Callable[[], None]) -> Json:
    try:
        command()
    except subprocess.TimeoutExpired:
        return {"result": NO_REPLY, "message": "killed"}
    except subprocess.CalledProcessError as failure:
        code = "unavailable" if failure.returncode == NOT_FINISHED_YET else f"exit_{failure.returncode}"
        return {"result": "error", "code": code, "message": failure.output[-2000:]}
    return {"result": "done"}
