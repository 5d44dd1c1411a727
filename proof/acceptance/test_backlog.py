"""Rows that cannot move on make their own writers wait, and nobody else."""

import threading
import time

import pyarrow as pa

from flood import COLUMNS, flooding, other_tables_carry_on
from frail import FrailCluster, StoreRequest, behave
from harness import PATIENCE_S, wait_until

DEPLOYED_JVM = True


def test_a_stalled_pool(frail: FrailCluster) -> None:
    frail.start_nodes("--workers", "2", "--overlap-commits", "false", "--node-backlog", "128MiB")
    released = threading.Event()

    def stall_data_files(request: StoreRequest) -> None:
        if request.uploads(".parquet"):
            released.wait(PATIENCE_S)

    with flooding(frail) as flood:
        frail.proxy.mischief = stall_data_files
        flood.start()
        frail.await_status(r"told to wait, because this node has \d+ bytes unmerged", flood.table)
        flood.await_retry_signal()
        released.set()


def test_one_table_whose_passes_fail(frail: FrailCluster) -> None:
    frail.start_nodes("--tablet-backlog", "128MiB")
    with flooding(frail, COLUMNS.append(pa.field("cursed", pa.int32()))) as flood:
        frail.proxy.mischief = lambda request: (
            403 if request.uploads(".parquet") and b"cursed" in request.body else None
        )
        flood.start()
        frail.await_status(r"(?s)^unhealthy.*failing to merge.*\.parquet.*bytes unmerged", flood.table)
        flood.await_retry_signal()
        other_tables_carry_on(frail)
        assert frail.env["AWS_SECRET_ACCESS_KEY"] not in frail.log() + frail.status()
        frail.proxy.mischief = behave


def test_one_greedy_writer_of_batches_that_are_packs_of_their_own(frail: FrailCluster) -> None:
    frail.start_nodes()
    with flooding(frail) as flood:
        frail.proxy.mischief = lambda request: time.sleep(3) if request.uploads(".pack") else None
        flood.start()
        wait_until(lambda: frail.metric("tidewater_request_bytes") > 14 << 20, "the writers to use up their credit")
        other_tables_carry_on(frail)
        assert not all(writer.done() for writer in flood.writers)
        frail.proxy.mischief = behave


def test_one_greedy_writer(frail: FrailCluster) -> None:
    frail.start_nodes()
    with flooding(frail) as flood:
        # Packs, which free a node's memory, cannot keep up with the flood.
        frail.proxy.mischief = lambda request: time.sleep(3) if request.uploads(".pack") else None
        # A batch of a mebibyte would be stored as a pack of its own, and never lie in memory unpacked.
        flood.start(batches_a_mib=2)
        frail.await_status("written faster than its rows can be packed", flood.table)
        other_tables_carry_on(frail)
        assert not all(writer.done() for writer in flood.writers)
        frail.proxy.mischief = behave
