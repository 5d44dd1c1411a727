"""Unmerged rows have no position to go on from, so a client must hold them all, however many they are."""

import pyarrow as pa
import tidewater

from frail import FrailCluster

ROWS = 200_000


def test_a_scan_of_many_unmerged_rows_carries_on_when_its_node_dies(frail: FrailCluster):
    frail.heap_mib = 1024
    flags = ["--merge-size=1GiB"]
    frail.start_nodes(*flags)
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        client.create_table("big.rows", {"id": "int64", "padding": "string"})
        with client.stream("big.rows", "job") as stream:
            stream.append(pa.table({"id": range(ROWS), "padding": ["x" * 1000] * ROWS}))
        scan = client.scan("big.rows").to_reader()
        rows = scan.read_next_batch().num_rows

        frail.kill_nodes()
        frail.start_nodes(*flags)

        rows += sum(batch.num_rows for batch in scan)
    assert rows == ROWS
