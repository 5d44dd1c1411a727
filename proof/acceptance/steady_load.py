"""A job in Python, one in Java and a piped load, each of a given release, that write without a pause."""

import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count
from pathlib import Path

from frail import FrailCluster
from harness import CLEAN_ENV, PATIENCE_S, wait_until
from releases import SAFE_JVM, jdk_tool

JOBS = Path(__file__).with_name("jobs")
PYTHON, JAVA, PIPE = TABLES = ["load.python", "load.java", "load.pipe"]

# A pipe is sent in batches of 4 MiB.
FILLER = "x" * 200


class SteadyLoad:
    def __init__(self, cluster: FrailCluster, checkout: Path):
        self.cluster = cluster
        launcher = checkout / "tidewater"
        env = {**CLEAN_ENV, **cluster.env, "PYTHONPATH": os.fspath(checkout / "python/src")}
        for table in TABLES:
            create = [launcher, "table", "create", table, "--columns", "id long, note string", "--tablets", "2"]
            subprocess.run(list(map(str, create)), env=env, check=True)
        commands: dict[str, list[object]] = {
            PYTHON: [sys.executable, JOBS / "steady_job.py", PYTHON],
            JAVA: [
                jdk_tool("java"),
                *SAFE_JVM,
                "-cp",
                checkout / "target/lib/client.jar",
                JOBS / "SteadyJob.java",
                JAVA,
            ],
            PIPE: [launcher, "append", PIPE, "-", "--format", "jsonl"],
        }
        self.jobs = {
            table: subprocess.Popen(
                list(map(str, command)), env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
            for table, command in commands.items()
        }
        self._ending = threading.Event()
        self._piped = 0
        self._feeder = threading.Thread(target=self._feed, daemon=True)
        self._feeder.start()

    def await_progress(self) -> None:
        """Until every job has stored more rows, and two of them have made a checkpoint."""
        goals = {table: self._stored(table) + 5_001 for table in TABLES}

        def have_come_so_far() -> bool:
            assert [job.poll() for job in self.jobs.values()] == [None] * len(TABLES)
            return all(self._stored(table) >= goal for table, goal in goals.items())

        wait_until(have_come_so_far, "the jobs to store rows")

    def finish(self) -> dict[str, int]:
        """Gives how many rows each has sent."""
        self._ending.set()
        self._feeder.join()
        said = {table: job.communicate("\n", PATIENCE_S)[0] for table, job in self.jobs.items()}
        assert [job.returncode for job in self.jobs.values()] == [0] * len(TABLES)
        return {PYTHON: int(said[PYTHON]), JAVA: int(said[JAVA]), PIPE: self._piped}

    def _stored(self, table: str) -> int:
        """By whichever node is up."""
        url = next(url for url, node in zip(self.cluster.urls, self.cluster.nodes, strict=True) if node.poll() is None)
        return self.cluster.stored_rows(table, url)

    def _feed(self) -> None:
        pipe = self.jobs[PIPE].stdin
        assert pipe
        for first in count(0, 100):
            pipe.writelines(f'{{"id": {first + row}, "note": "{FILLER}"}}\n' for row in range(100))
            pipe.flush()
            self._piped = first + 100
            if self._ending.wait(0.02):
                return


@contextmanager
def steady_load(cluster: FrailCluster, checkout: Path) -> Iterator[SteadyLoad]:
    """No job may fail meanwhile, and each table must end with exactly the rows that its job has sent."""
    load = SteadyLoad(cluster, checkout)
    try:
        load.await_progress()
        yield load
        load.await_progress()
        for table, sent in load.finish().items():
            assert sorted(cluster.scan(table, "--columns", "id")["id"].to_pylist()) == list(range(sent))
            assert cluster.read_receipt(cluster.json("checkpoint", table)).num_rows == sent
    finally:
        for job in load.jobs.values():
            job.kill()
            job.wait()
