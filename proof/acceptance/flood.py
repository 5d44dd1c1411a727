"""More rows than a node has memory for, and the checks that all of them arrive."""

from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pyarrow as pa
import tidewater

from frail import HEAP_MIB, FrailCluster
from harness import PATIENCE_S, wait_until

ROWS_PER_MIB = 1024
PADDING = pa.array(["x" * 1024] * ROWS_PER_MIB)
COLUMNS = pa.schema({"id": "int64", "padding": "string"})


class Flood:
    """Writers that offer one table, as fast as it takes them, more rows than its node has heap."""

    WRITERS = 8
    MIB_EACH = HEAP_MIB // WRITERS + 1

    def __init__(self, cluster: FrailCluster, table: str, columns: pa.Schema = COLUMNS):
        self.cluster = cluster
        self.table = table
        self.client = tidewater.connect(cluster.env["TIDEWATER_URL"])
        self.client.create_table(table, columns)
        self.streams = [self.client.stream(table, f"writer-{n}") for n in range(self.WRITERS)]
        self.probe = cluster.first_append(table, "jsonl", b'{"id": -1}')
        self.writers: list[Future[None]] = []

    def start(self, batches_a_mib: int = 1) -> None:
        pool = ThreadPoolExecutor(self.WRITERS)
        self.writers = [pool.submit(self._write, n, ROWS_PER_MIB // batches_a_mib) for n in range(self.WRITERS)]

    def await_retry_signal(self) -> None:
        def is_told_to_wait() -> bool:
            with suppress(TimeoutError):
                return self.cluster.call_owner([self.probe], timeout=2)[0].get("code") in ("busy", "unavailable")
            return False

        wait_until(is_told_to_wait, "a retry signal")

    def await_every_row(self) -> None:
        for writer in self.writers:
            writer.result(2 * PATIENCE_S)
        assert self.cluster.call(self.probe)["result"] == "appended"
        ids = self.client.checkpoint(self.table, timeout=PATIENCE_S).scan(["id"]).to_arrow()["id"]
        assert sorted(ids.to_pylist()) == list(range(-1, self.WRITERS * self.MIB_EACH * ROWS_PER_MIB))
        assert self.cluster.nodes_are_alive()
        self.cluster.await_status("^healthy")

    def _write(self, writer: int, rows: int) -> None:
        with self.streams[writer] as stream:
            each = self.MIB_EACH * ROWS_PER_MIB
            for first in range(writer * each, (writer + 1) * each, rows):
                stream.append(pa.table({"id": pa.array(range(first, first + rows)), "padding": PADDING[:rows]}))


@contextmanager
def flooding(cluster: FrailCluster, columns: pa.Schema = COLUMNS) -> Iterator[Flood]:
    flood = Flood(cluster, "hard.flooded", columns)
    with flood.client:
        yield flood
        flood.await_every_row()


def other_tables_carry_on(cluster: FrailCluster) -> None:
    """There are enough of them that some share the troubled table's node and shard."""
    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as client, ThreadPoolExecutor(40) as pool:

        def use(table: str) -> int:
            client.create_table(table, COLUMNS)
            with client.stream(table, "writer") as stream:
                stream.append([{"id": 1}])
            return client.checkpoint(table, timeout=PATIENCE_S).scan().count()

        assert set(pool.map(use, [f"calm.table{n}" for n in range(40)], timeout=PATIENCE_S)) == {1}
