"""An open bug: a client holds only 64 MiB of a scan's unmerged rows, and cannot carry on among more."""

import pyarrow as pa
import pytest
import tidewater

from frail import FrailCluster

ROWS = 200_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K24: unmerged rows have no position to go on from")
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

        try:
            rows += sum(batch.num_rows for batch in scan)
        except tidewater.TidewaterError as error:
            raise AssertionError(f"the scan ended after {rows} rows") from error
    assert rows == ROWS
