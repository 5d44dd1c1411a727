"""Backs the local cluster up and restores it, with the commands of docs/backup.md."""

import itertools
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from history_check.cluster import Cluster
from history_check.load.wire import Wire
from history_check.record import NO_REPLY, Json

NOT_FINISHED_YET = 75


class LocalVault:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._backup = cluster.cloud.url("vault", "history")
        self._stores = (cluster.cloud.url("vault", f"restored-{index}") for index in itertools.count())
        self._store = next(self._stores)

    def back_up(self, killed_after: float | None) -> Json:
        cluster = self._cluster
        source = [f"--store={cluster.store}", f"--endpoint={cluster.endpoints}"]
        return self._run(["backup", *source, f"--to={self._backup}", "--keep-runs=20s"], killed_after)

    def restore(self, killed_after: float | None) -> Json:
        return self._run(["restore", f"--from={self._backup}", f"--store={self._store}"], killed_after)

    @contextmanager
    def serving(self) -> Iterator[Wire]:
        store, self._store = self._store, next(self._stores)
        with self._cluster.another(store) as url:
            yield Wire([url], self._cluster.token, self._cluster.ca_file)

    def _run(self, arguments: list[str], killed_after: float | None) -> Json:
        try:
            self._cluster.command(arguments, killed_after)
        except subprocess.TimeoutExpired:
            return {"result": NO_REPLY, "message": "killed"}
        except subprocess.CalledProcessError as failure:
            code = "unavailable" if failure.returncode == NOT_FINISHED_YET else f"exit_{failure.returncode}"
            return {"result": "error", "code": code, "message": failure.output[-2000:]}
        return {"result": "done"}
