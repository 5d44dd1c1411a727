"""Late rows that fall into many partitions cost a file each, and a node keeps its memory however many there are."""

import pyarrow as pa
import tidewater

from flood import other_tables_carry_on
from frail import FrailCluster
from harness import PATIENCE_S


def test_late_rows_of_several_wide_tables_at_once(frail: FrailCluster) -> None:
    days = 1000
    frail.start_nodes()
    numbers = {f"n{column}": pa.array(range(days), pa.int32()) for column in range(300)}
    rows = pa.table({"day": pa.array(range(days), pa.date32()), **numbers})
    tables = [f"late.table{n}" for n in range(16)]
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        for table in tables:
            client.create_table(table, rows.schema, partition_by=["day"])
            with client.stream(table, "backfill") as stream:
                stream.append(rows)

        receipts = client.checkpoint(tables, timeout=2 * PATIENCE_S)

        assert [receipt.scan().count() for receipt in receipts] == [len(rows)] * len(tables)
        assert receipts[0].scan(["day", "n0"]).to_arrow().sort_by("n0").equals(rows.select(["day", "n0"]))
    assert frail.nodes_are_alive()


def test_a_partition_for_every_row_merges_whole_and_the_node_lives(frail: FrailCluster) -> None:
    frail.start_nodes()
    rows = pa.table({"id": pa.array(range(500_000))})
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        client.create_table("late.unique", rows.schema, partition_by=["id"])
        with client.stream("late.unique", "backfill") as stream:
            stream.append(rows)
        client.seal("late.unique")
        client.compact("late.unique")

        other_tables_carry_on(frail)
        receipt = client.checkpoint("late.unique", timeout=2 * PATIENCE_S)

        assert receipt.scan().to_arrow().sort_by("id").equals(rows)
        assert [receipt.scan(where=f"id = {key}").count() for key in (0, 499_999)] == [1, 1]
    assert frail.nodes_are_alive()
