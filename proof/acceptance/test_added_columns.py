"""Columns that are added after rows were written are null in all of them, and must not take memory for each."""

import pyarrow as pa
import tidewater

from frail import FrailCluster
from harness import PATIENCE_S


def test_a_large_batch_followed_by_many_columns(frail: FrailCluster) -> None:
    frail.start_nodes()
    rows = pa.table({"id": pa.array(range(1_000_000))})
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        client.create_table("grown.wide", rows.schema)
        with client.stream("grown.wide", "load") as stream:
            stream.append(rows)
        for column in range(100):
            client.add_column("grown.wide", f"f{column}", "double")

        unmerged = client.scan("grown.wide", where="f99 is null").count()
        receipt = client.checkpoint("grown.wide", timeout=PATIENCE_S)

        assert unmerged == receipt.scan(where="f99 is null").count() == len(rows)
    assert frail.nodes_are_alive()
