"""What a job may append, and what is refused before it gets an offset."""

from collections.abc import Mapping
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from typing import Any

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from every_type import ROWS, SCHEMA

from tidewater import ErrorCode, TidewaterError, _schema
from tidewater._batches import MAX_BATCH_BYTES, encode, fit, schema_of

TABLE = pa.Table.from_pylist(ROWS, SCHEMA)


def test_a_schema_survives_the_trip_through_iceberg_json() -> None:
    assert _schema.to_arrow(_schema.from_arrow(SCHEMA)) == SCHEMA


@pytest.mark.parametrize(
    "rows",
    [ROWS, TABLE, pa.concat_tables([TABLE, TABLE])[3:], TABLE.to_pandas(), pl.DataFrame(TABLE)],
    ids=["dicts", "arrow", "sliced arrow", "pandas", "polars"],
)
def test_every_library_gives_the_same_batch(rows: Any) -> None:
    assert fit(rows, SCHEMA, None).to_pylist() == TABLE.to_pylist()


@pytest.mark.parametrize(
    "dictionaries",
    [
        [pa.array([f"{letter}{n}" for n in range(100)]) for letter in "ab"],
        [pa.array(["a", None]), pa.array(["b", "c"])],
        [pa.array([b"a", b"b"], pa.binary_view())],
    ],
    ids=["more together than an index holds", "with a null", "of views"],
)
def test_each_record_batch_may_bring_its_own_dictionary(dictionaries: list[pa.Array]) -> None:
    chunks = [pa.DictionaryArray.from_arrays(pa.array(range(len(each)), pa.int8()), each) for each in dictionaries]

    batch = fit(pa.table({"kind": pa.chunked_array(chunks)}), pa.schema({"kind": pa.string()}), None)

    assert batch["kind"] == pa.concat_arrays([each.cast(pa.string()) for each in dictionaries])


@pytest.mark.parametrize(
    ("column", "given", "stored"),
    [
        ("count", [1, 2.0, "3", None], [1, 2, 3, None]),
        ("price", [1, 0.1, "2.50"], [Decimal("1.00"), Decimal("0.10"), Decimal("2.50")]),
        ("ratio", [2**70], [float(2**70)]),
        ("day", ["2027-01-05", datetime(2027, 1, 5), date(2027, 1, 5)], [date(2027, 1, 5)] * 3),
        (
            "at",
            [
                "2027-01-05T10:00Z",
                datetime(2027, 1, 5, 10),
                datetime(2027, 1, 5, 11, tzinfo=timezone(timedelta(hours=1))),
            ],
            [datetime(2027, 1, 5, 10, tzinfo=UTC)] * 3,
        ),
        ("key", [str(ROWS[0]["key"])], [ROWS[0]["key"]]),
        ("labels", [{"a": 1}, {}], [[("a", 1)], []]),
    ],
)
def test_a_value_changes_type_if_it_fits(column: str, given: list[Any], stored: list[Any]) -> None:
    assert fit([{" ID ": 1, column: value} for value in given], SCHEMA, None)[column].to_pylist() == stored


@pytest.mark.parametrize(
    ("column", "value"),
    [
        ("id", None),
        ("count", 1.5),
        ("count", 2**31),
        ("count", True),
        ("ratio", 1e300),
        ("price", 0.125),
        ("price", Decimal("123456789.00")),
        ("day", datetime(2027, 1, 5, 12)),
        ("local", datetime(2027, 1, 5, tzinfo=UTC)),
        ("url", 501),
        ("url", b"\xff"),
        ("url", "\ud800"),
        ("key", "not a uuid"),
        ("tags", "abc"),
        ("tags", ["a", None]),
        ("labels", [("a", 1), ("a", 2)]),
        ("labels", {None: 1}),
        ("place", {"city": None}),
        ("place", {"city": "Oslo", "zip": "0150"}),
    ],
)
def test_a_value_that_does_not_fit_is_refused_by_row_and_column(column: str, value: Any) -> None:
    with pytest.raises(TidewaterError, match=f'row 2, column "{column}') as raised:
        fit([ROWS[0], {"id": 2, column: value}, ROWS[1]], SCHEMA, None)
    assert raised.value.code == ErrorCode.BAD_ROWS


@pytest.mark.parametrize(
    "rows",
    [
        [{"id": 1}, {"id": 2, "unknown": 0}, None, {"id": 3}],
        pd.DataFrame({"id": [1, "two", [], 3]}),
        pa.table({"id": [1, None, 2, 3], "day": pa.array([0, 0, 10**7, 0], pa.date32())}),
    ],
    ids=["dicts", "pandas", "arrow"],
)
def test_a_handler_takes_the_bad_rows_and_the_rest_keep_their_order(rows: Any) -> None:
    rejected: list[Mapping[str, Any]] = []

    assert fit(rows, SCHEMA, lambda row, _: rejected.append(row))["id"].to_pylist() == [1, 3]
    assert len(rejected) == 2


def test_a_frame_with_an_unknown_column_is_refused_whole_even_with_a_handler() -> None:
    with pytest.raises(TidewaterError, match='no column "ulr"'):
        fit(pl.DataFrame({"id": [1], "ulr": ["/"]}), SCHEMA, lambda *_: None)


def test_frames_as_people_have_them() -> None:
    moment = pd.Timestamp("2027-01-05 10:00:00.123456789", tz="Europe/Oslo")
    frame = pd.DataFrame({"id": [7], "url": pd.Categorical(["/"]), "count": [float("nan")], "at": [moment]})
    expected = {"id": 7, "url": "/", "count": None, "at": datetime(2027, 1, 5, 9, 0, 0, 123456, UTC)}

    for rows in (frame.set_index("id"), pl.from_pandas(frame)):
        assert fit(rows, SCHEMA, None).select(list(expected)).to_pylist() == [expected]


def test_a_frame_gives_a_table_that_takes_it() -> None:
    frame = pd.DataFrame({"id": [5, 1, 9], "kind": pd.Categorical(["a", "b", "a"]), "at": pd.Timestamp(2030, 1, 1)})

    for rows in (frame.sort_values("id"), frame.set_index("id"), pl.from_pandas(frame), pa.table(frame)):
        schema = _schema.to_arrow(_schema.from_arrow(schema_of(rows)))
        assert schema == pa.schema({"id": pa.int64(), "kind": pa.string(), "at": pa.timestamp("us")})
        assert fit(rows, schema, None).num_rows == 3


def test_a_batch_past_the_limit_is_divided_unless_it_must_be_atomic() -> None:
    rows = [{"id": n, "url": "x" * (MAX_BATCH_BYTES // 100 * (n % 3))} for n in range(150)]

    parts = [(pa.ipc.open_stream(part).read_all(), count) for part, count in encode(rows, SCHEMA, None, divisible=True)]

    assert len(parts) > 1 and all(part.num_rows == count for part, count in parts)
    assert pa.concat_tables(part for part, _ in parts).select(["id", "url"]).to_pylist() == rows
    with pytest.raises(TidewaterError, match="fewer rows"):
        encode(rows, SCHEMA, None, divisible=False)


def test_many_small_rows_are_divided_into_batches_of_a_few_megabytes() -> None:
    rows = pa.table({"url": pa.repeat("/home", 4_000_000)})

    sizes = [len(part) for part, _ in encode(rows, rows.schema, None, divisible=True)]

    assert 2 << 20 < min(sizes) <= max(sizes) <= 4 << 20


def test_a_row_past_the_limit_is_refused_before_any_is_sent() -> None:
    with pytest.raises(TidewaterError, match="a row may have") as raised:
        encode([{"id": 1}, {"id": 2, "url": "x" * MAX_BATCH_BYTES}], SCHEMA, None, divisible=True)
    assert raised.value.code == ErrorCode.LIMIT_EXCEEDED
