"""With the store dead, slow or full, writers are told to wait, no node dies, and it all clears by itself."""

import resource
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pyarrow as pa
import pytest
import tidewater

import repairs
from flood import COLUMNS, flooding
from frail import FrailCluster, behave
from harness import PATIENCE_S, wait_until


@contextmanager
def full_disk(*pids: int) -> Iterator[None]:
    """Every write to a file fails. A limit does this without the rights that mounting a small disk needs."""
    if sys.platform != "linux":
        pytest.skip("only Linux can limit a running process")
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, before[1]))
    yield
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, before)


def test_a_dead_store(frail: FrailCluster) -> None:
    frail.start_nodes()
    with flooding(frail) as flood:
        frail.store.send_signal(signal.SIGSTOP)
        flood.start()
        flood.await_retry_signal()
        frail.await_status("(?s)^unhealthy.*cannot reach the store")
        # Past the 30 s after which a node gives a request up.
        time.sleep(35)
        frail.store.send_signal(signal.SIGCONT)


def test_a_slow_store(frail: FrailCluster) -> None:
    frail.start_nodes()
    with flooding(frail) as flood:
        frail.proxy.mischief = lambda _: time.sleep(2)
        flood.start()
        # The table's credit is half of request-memory, so its writers wait for that and need not be refused.
        wait_until(lambda: frail.metric("tidewater_request_bytes") > 14 << 20, "the writers to use up their credit")
        stored = frail.metric("tidewater_rows_total")
        wait_until(lambda: frail.metric("tidewater_rows_total") > stored, "rows to be stored meanwhile")
        assert frail.metric("tidewater_request_bytes") <= 16 << 20
        assert not all(writer.done() for writer in flood.writers)
        frail.proxy.mischief = behave


def test_a_store_whose_disk_is_full(frail: FrailCluster) -> None:
    frail.start_nodes()
    with flooding(frail) as flood, full_disk(frail.store.pid):
        flood.start()
        flood.await_retry_signal()
        frail.await_status("the store has not taken a write|cannot reach the store", flood.table)


def test_nodes_whose_disks_are_full_do_without_their_caches(frail: FrailCluster) -> None:
    frail.start_nodes()
    with full_disk(*(node.pid for node in frail.nodes)):
        with flooding(frail) as flood:
            flood.start()
        # The flood's passes may all have taken their rows from memory, so these rows are left until they are in a pack.
        with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
            client.create_table("hard.packed", COLUMNS)
            with client.stream("hard.packed", "writer") as stream:
                stream.append([{"id": 7}])

            def misses_the_cache(read: Callable[[str], pa.Table]) -> bool:
                before = frail.metric("tidewater_cache_misses_total")
                assert read("hard.packed")["id"].to_pylist() == [7]
                return frail.metric("tidewater_cache_misses_total") > before

            wait_until(lambda: misses_the_cache(lambda table: client.scan(table).to_arrow()), "a scan of the pack")
            assert misses_the_cache(lambda table: client.checkpoint(table, timeout=PATIENCE_S).scan().to_arrow())


def test_a_throttled_table_says_so(frail: FrailCluster) -> None:
    frail.start_nodes()
    frail.run("table", "create", "hard.throttled", "--columns", "id long")
    frail.run("append", "hard.throttled", "-", "--format", "csv", stdin=b"id\n1\n")
    frail.proxy.mischief = lambda request: 503 if request.uploads(".parquet") else None
    checkpoint = frail.spawn("checkpoint", "hard.throttled")
    frail.await_status("throttling", "hard.throttled")
    frail.proxy.mischief = behave
    assert checkpoint.wait(PATIENCE_S) == 0


def test_a_large_commit_is_acknowledged_while_its_table_cannot_merge(frail: FrailCluster) -> None:
    frail.start_nodes()
    repairs.create(frail)
    frail.proxy.mischief = lambda request: 503 if request.uploads(".parquet") else None
    job = f"{repairs.TABLE}/transactions/job"
    handle = repairs.post(frail, f"{job}/open")["handle"]
    rows = b'{"note": "%s"}\n' % (b"a" * 2**20) * 9

    assert repairs.post(frail, f"{job}/commit?handle={handle}", rows)["commits"] == 1
