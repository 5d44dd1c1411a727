"""Text that an input declares to be text is no number if that would lose its zeros."""

from uuid import uuid4

import polars
import pyarrow as pa
import pytest
from conftest import Cluster
from test_values import post

from tidewater import Client, TidewaterError
from tidewater._values._batches import stream_of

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


def stored_beside_an_object(tw: Client, kind: pa.DataType, value: object) -> object:
    table = tw.create_table(f"codes.t{uuid4().hex}", {"id": pa.uuid(), "v": kind}).name
    tw.gain_columns(table)
    with tw.stream(table, "job") as stream:
        stream.append(polars.DataFrame([polars.Series("id", [uuid4()], polars.Object), polars.Series("v", [value])]))
    return tw.scan(table).to_arrow()["v"][0].as_py()


def test_such_a_frame_may_bring_a_field(tw: Client) -> None:
    value = {"a": 1, "s": "x", "new": 2}
    assert stored_beside_an_object(tw, pa.struct({"a": pa.int64(), "s": pa.string()}), value) == value


def test_its_struct_may_fill_a_map(tw: Client) -> None:
    assert stored_beside_an_object(tw, pa.map_(pa.string(), pa.int64()), {"a": "1"}) == [("a", 1)]


NUMBERS = pa.map_(pa.string(), pa.int64())


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (NUMBERS, {"a": "1", "A": "007"}),
        (pa.list_(NUMBERS), [{"a": "1"}, {"a": "007"}]),
        (NUMBERS, [{"key": "a", "value": "007"}]),
        (pa.struct({"a": pa.int64()}), {"A": "007", "new": 2}),
    ],
)
def test_either_way_it_keeps_its_zeros(tw: Client, kind: pa.DataType, value: object) -> None:
    with pytest.raises(TidewaterError, match="leading zeros"):
        stored_beside_an_object(tw, kind, value)


def test_but_text_beside_a_number_may_have_them(tw: Client) -> None:
    value = {"a": 1, "s": "007", "new": "008"}
    assert stored_beside_an_object(tw, pa.struct({"a": pa.int64(), "s": pa.string()}), value) == value
