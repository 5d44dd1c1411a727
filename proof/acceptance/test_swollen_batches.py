"""However many requests decode to far more than their size, a node keeps its memory and serves others."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from flood import PADDING, ROWS_PER_MIB, other_tables_carry_on
from frail import FrailCluster

DEPLOYED_JVM = True


def tiny_arrow(mebibytes: int) -> bytes:
    text = pa.DictionaryArray.from_arrays(pa.array([0] * mebibytes * ROWS_PER_MIB, pa.int8()), PADDING[:1])
    rows, sink = pa.table({"padding": text}), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema, options=pa.ipc.IpcWriteOptions(compression="zstd")) as writer:
        writer.write_table(rows)
    return sink.getvalue().to_pybytes()


@pytest.mark.parametrize(
    ("row_format", "rows", "outcome"),
    [
        pytest.param("arrow", tiny_arrow(120), "limit_exceeded", id="arrow-over-the-limit"),
        pytest.param("arrow", tiny_arrow(30), "appended", id="arrow-within-the-limit"),
        pytest.param("jsonl", b"{}\n" * 15_000, "limit_exceeded", id="json-lines-over-the-limit"),
    ],
)
def test_tiny_requests_that_stand_for_huge_batches(
    frail: FrailCluster, row_format: str, rows: bytes, outcome: str
) -> None:
    # Enough for one such batch at a time.
    frail.heap_mib = 768
    frail.start_nodes()
    more = "".join(f", c{n} long" for n in range(1000 if row_format == "jsonl" else 0))
    frail.run("table", "create", "hard.swollen", "--columns", f"padding string{more}")
    calls = [frail.first_append("hard.swollen", row_format, rows) for _ in range(48)]
    assert len(rows) < 50_000

    with ThreadPoolExecutor(len(calls)) as pool:
        sent = [pool.submit(frail.call_owner, [call] * 2) for call in calls]
        other_tables_carry_on(frail)
        outcomes = {reply.get("code", reply["result"]) for replies in sent for reply in replies.result()}
    assert outcomes - {"busy"} == {outcome}
    assert frail.nodes_are_alive()
