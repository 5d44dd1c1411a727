"""Columns that are added after rows were written are null in all of them, and must not take memory for each."""

import pyarrow as pa
import tidewater

from frail import FrailCluster
from harness import PATIENCE_S


def test_a_large_batch_followed_by_many_columns(frail: FrailCluster) -> None:
    frail.start_nodes()
    rows = pa.table({"id": pa.array(range(1_000_000))})
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        table = client.create_table("grown.wide", rows.schema)
        with client.stream("grown.wide", "load") as stream:
            stream.append(rows)
        # In one change, so that the columns are there before the node does anything more with the rows.
        types = {"id": "long"} | {f"f{column}": "double" for column in range(300)}
        fields = [{"id": n, "name": name, "required": False, "type": types[name]} for n, name in enumerate(types, 1)]
        change = {"table": table.name, "table_id": table.id, "from_schema_id": 0}
        altered = frail.call({"op": "alter_table", **change, "schema": {"type": "struct", "fields": fields}})
        assert altered["result"] == "table"

        unmerged = client.scan("grown.wide", where="f99 is null").count()
        receipt = client.checkpoint("grown.wide", timeout=PATIENCE_S)

        assert unmerged == receipt.scan(where="f99 is null").count() == len(rows)
    assert frail.nodes_are_alive()
