"""A frame of a few rows, or of a few of a table's columns, takes a shorter way and is stored all the same."""

from collections.abc import Callable
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import Any
from uuid import uuid4

import pandas
import polars
import pyarrow as pa
import pytest

from tidewater import Client, Stream, TidewaterError

NODES = 1
GIVEN = [
    pa.array([2**60 + 1, -1]),
    pa.array([7, None], pa.uint8()),
    pa.array([0.1, float("nan")]),
    pa.array([0.1, -0.0], pa.float32()),
    pa.array([True, False]),
    pa.array(["5", None]),
    pa.array(["a", "b"]).dictionary_encode(),
    pa.array([b"\0a", b""]),
    pa.array([Decimal("1.50")] * 2),
    pa.array([date(2027, 1, 5)] * 2),
    pa.array([datetime(2027, 1, 5), datetime(1969, 1, 5, 0, 0, 0, 1)]),
    pa.array([datetime(1800, 1, 5, tzinfo=UTC), datetime(2027, 10, 31, 1, 30, tzinfo=UTC)]).cast(
        pa.timestamp("us", "Europe/Oslo")
    ),
    pa.array([1_000, 1_001], pa.timestamp("ns")),
    pa.array([timedelta(1)] * 2, pa.duration("ns")),
    pa.array([{"n": 1}] * 2),
]
TYPES = [pa.int64(), pa.float32(), pa.float64(), pa.bool_(), pa.string(), pa.binary(), pa.decimal128(9, 2)]
TYPES += [pa.date32(), pa.timestamp("us"), pa.timestamp("us", "UTC")]
FRAMES: dict[str, Callable[[pa.Table], Any]] = {
    "Arrow": lambda table: table,
    "pandas": pa.Table.to_pandas,
    "pandas on Arrow": lambda table: table.to_pandas(types_mapper=pandas.ArrowDtype),
    "Polars": polars.DataFrame,
}


def takes(stream: Stream, rows: Any) -> bool:
    try:
        stream.append(rows)
    except TidewaterError:
        return False
    return True


@pytest.mark.parametrize("frame", FRAMES.values(), ids=FRAMES)
def test_each_kind_of_column_fares_as_in_a_large_frame(tw: Client, frame: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    columns = {"half": pa.float64()} | {f"c{at}": arrow for at, arrow in enumerate(TYPES)}
    frames = [frame(pa.table({"half": [0.5, 0.5], name: given})) for name in list(columns)[1:] for given in GIVEN]

    def outcome() -> tuple[list[bool], str]:
        table = tw.create_table(f"small.t{uuid4().hex}", columns).name
        with tw.stream(table, "job") as stream:
            taken = [takes(stream, rows) for rows in frames]
        return taken, repr(tw.scan(table).to_arrow().to_pylist())

    short = outcome()
    monkeypatch.setattr("tidewater._values._small_frames._MOST_ROWS", 0)
    monkeypatch.setattr("tidewater._values._fitting._MOST_VALUES_LEFT_OUT", 0)

    assert short == outcome()
    assert 20 < sum(short[0]) < len(frames)


def test_a_required_column_is_missed_among_many_that_are_left_out(tw: Client) -> None:
    columns = [pa.field("id", pa.int64(), nullable=False), *(pa.field(f"c{at}", pa.int64()) for at in range(9))]
    table = tw.create_table(f"small.t{uuid4().hex}", pa.schema(columns)).name

    with tw.stream(table, "job") as stream:
        assert not takes(stream, [{"c1": "1"}])
        assert takes(stream, pandas.DataFrame({"c1": ["1"]}, index=pandas.Index([5], name="id")))

    assert tw.scan(table, ["id", "c1", "c2"]).to_arrow().to_pylist() == [{"id": 5, "c1": 1, "c2": None}]


def test_so_do_sparse_times_and_lists_on_arrow(tw: Client) -> None:
    table = tw.create_table(f"small.t{uuid4().hex}", {"n": pa.int64(), "keys": pa.list_(pa.binary())}).name
    times = pandas.arrays.SparseArray(pandas.to_datetime(["2027-01-05"]).as_unit("ns"))
    keys = pandas.Series([[b"ab"]], dtype=pandas.ArrowDtype(pa.list_(pa.binary(2))))

    with tw.stream(table, "job") as stream:
        assert not takes(stream, pandas.DataFrame({"n": times}))
        stream.append(pandas.DataFrame({"keys": keys}))

    assert tw.scan(table).to_arrow().to_pylist() == [{"n": None, "keys": [b"ab"]}]
