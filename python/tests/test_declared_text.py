"""Text that an input declares to be text is no number if that would lose its zeros."""

from uuid import uuid4

import polars
import pyarrow as pa
import pytest
from conftest import Cluster
from test_values import post

from tidewater import Client, TidewaterError
from tidewater._batches import stream_of

NODES = 1


def test_arrow_is_refused_by_every_way_and_dicts_are_not(tw: Client, cluster: Cluster) -> None:
    table, rows = tw.create_table(f"codes.t{uuid4().hex}", {"n": "int64"}).name, pa.table({"n": ["007"]})

    for route in ("rows", "parts"):
        reply = post(cluster, f"/{table}/{route}", bytes(stream_of(rows)), "application/vnd.apache.arrow.stream")
        assert "leading zeros" in reply.get("message", "")
    with tw.stream(table, "job") as stream:
        with pytest.raises(TidewaterError, match="leading zeros"):
            stream.append(rows)
        stream.append(rows.to_pylist())

    assert tw.scan(table).to_arrow().to_pylist() == [{"n": 7}]


CODES = ["1", "007", "3"]
WIDE = polars.Series("count", [1, 2, 3], polars.Int128)
BEYOND_ARROW = {
    "128 bits": polars.DataFrame([WIDE, polars.Series("Code", CODES)]),
    "objects": polars.DataFrame([polars.Series("count", [1, 2, 3], polars.Object), polars.Series("code", CODES)]),
    "categories": polars.DataFrame([WIDE, polars.Series("code", CODES, polars.Categorical)]),
    "one struct": polars.DataFrame([WIDE, polars.DataFrame([WIDE, polars.Series("code", CODES)]).to_struct("both")]),
    "a list view": pa.table({"count": [1, 2, 3], "all": pa.array([[c] for c in CODES], pa.list_view(pa.string()))}),
    "a wide decimal": pa.table({"count": pa.array([1, 2, 3], pa.decimal256(50)), "code": CODES}),
}


@pytest.mark.parametrize("kind", BEYOND_ARROW)
def test_so_is_a_frame_that_travels_row_by_row(tw: Client, kind: str) -> None:
    flat = {"count": pa.int64(), "code": pa.int64()}
    table = tw.create_table(f"codes.t{uuid4().hex}", flat | {"both": pa.struct(flat), "all": pa.list_(pa.int64())}).name
    rejected: list[tuple[int, bool]] = []

    with tw.stream(table, "job") as stream, pytest.raises(TidewaterError, match=r"row 2, .*leading zeros"):
        stream.append(BEYOND_ARROW[kind])
    with tw.stream(
        table, "job", on_rejected=lambda row, why: rejected.append((row["count"], "leading zeros" in why.message))
    ) as stream:
        stream.append(BEYOND_ARROW[kind])

    assert rejected == [(2, True)]
    assert sorted(tw.scan(table).to_arrow()["count"].to_pylist()) == [1, 3]
