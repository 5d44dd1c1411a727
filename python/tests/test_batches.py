"""What a job may append, and what is refused before it gets an offset."""

from collections import namedtuple
from collections.abc import Callable, Mapping
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from signal import SIGQUIT
from typing import Any
from uuid import uuid4

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from every_type import ROWS, SCHEMA

from tidewater import Client, ErrorCode, TidewaterError
from tidewater._values import _schema
from tidewater._values._batches import MAX_BATCH_BYTES, encode
from tidewater._values._fitting import Fitter, OnRejected, schema_of

NODES = 1
TABLE = pa.Table.from_pylist(ROWS, SCHEMA)

Place = namedtuple("Place", ["floor", "city"])
Fit = Callable[[Any, pa.Schema, OnRejected | None], pa.Table]


@pytest.fixture
def fit(tw: Client) -> Fit:
    """Appends to a new table, and gives what it then holds."""

    def through_a_table(rows: Any, schema: pa.Schema, on_rejected: OnRejected | None) -> pa.Table:
        table = tw.create_table(f"batches.t{uuid4().hex}", schema).name
        with tw.stream(table, "job", on_rejected=on_rejected) as stream:
            stream.append(rows)
        return tw.scan(table).to_arrow()

    return through_a_table


def test_a_schema_survives_the_trip_through_iceberg_json() -> None:
    assert _schema.to_arrow(_schema.from_arrow(SCHEMA)) == SCHEMA


@pytest.mark.parametrize(
    "rows",
    [ROWS, TABLE, pa.concat_tables([TABLE, TABLE])[3:], TABLE.to_pandas(), pl.DataFrame(TABLE)],
    ids=["dicts", "arrow", "sliced arrow", "pandas", "polars"],
)
def test_every_library_gives_the_same_batch(fit: Fit, rows: Any) -> None:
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
def test_each_record_batch_may_bring_its_own_dictionary(fit: Fit, dictionaries: list[pa.Array]) -> None:
    chunks = [pa.DictionaryArray.from_arrays(pa.array(range(len(each)), pa.int8()), each) for each in dictionaries]

    batch = fit(pa.table({"kind": pa.chunked_array(chunks)}), pa.schema({"kind": pa.string()}), None)

    assert batch["kind"].combine_chunks() == pa.concat_arrays([each.cast(pa.string()) for each in dictionaries])


@pytest.mark.parametrize(
    ("column", "given", "stored"),
    [
        ("count", [1, 2.0, "3", None], [1, 2, 3, None]),
        ("price", [1, 0.1, "2.50"], [Decimal("1.00"), Decimal("0.10"), Decimal("2.50")]),
        ("at", [datetime(2027, 1, 5, 10), None], [datetime(2027, 1, 5, 10, tzinfo=UTC), None]),
        (
            "at",
            [datetime(2027, 1, 5, 9), datetime.fromisoformat("2027-01-05T10:00+01:00")],
            [datetime(2027, 1, 5, 9, tzinfo=UTC)] * 2,
        ),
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
        ("count", [np.int8(1), np.float32(2), SIGQUIT, pa.scalar(4), np.array(5)], [1, 2, 3, 4, 5]),
        ("count", [pd.NA, pd.NaT, np.datetime64("NaT", "s"), np.ma.masked], [None] * 4),
        ("flag", [np.True_, pd.NA], [True, None]),
        ("local", [np.datetime64("2027-01-05T10:00:00.000000000"), pd.NaT], [datetime(2027, 1, 5, 10), None]),
        ("day", [np.datetime64("2027-01-05"), pd.Timestamp(2027, 1, 5)], [date(2027, 1, 5)] * 2),
        ("tags", [np.array(["a"]), ("a",), {"a"}, pd.Series(["a"])], [["a"]] * 4),
        ("place", [Place(2, "Oslo"), pd.Series({"floor": 2, "city": "Oslo"})], [{"city": "Oslo", "floor": 2}] * 2),
        (
            "at",
            [pd.Timestamp("1800-01-01 00:00:00.000001000Z").tz_convert("Europe/Oslo")],
            [datetime(1800, 1, 1, microsecond=1, tzinfo=UTC)],
        ),
        ("place", [{"city": "Oslo", "floor": pd.NA}], [{"city": "Oslo", "floor": None}]),
    ],
)
def test_a_value_changes_type_if_it_fits(fit: Fit, column: str, given: list[Any], stored: list[Any]) -> None:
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
        ("url", date(2027, 1, 5)),
        ("url", 501.0),
        ("tags", pd.DataFrame({"a": ["b"]})),
        ("count", np.timedelta64(5, "s")),
        ("count", 10**5000),
        ("local", np.datetime64("12000-01-01T00:00:00")),
        ("score", 1j),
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
    ids=lambda value: type(value).__name__,
)
def test_a_value_that_does_not_fit_is_refused_by_row_and_column(fit: Fit, column: str, value: Any) -> None:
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
def test_a_handler_takes_the_bad_rows_and_the_rest_keep_their_order(fit: Fit, rows: Any) -> None:
    rejected: list[Mapping[str, Any]] = []

    assert fit(rows, SCHEMA, lambda row, _: rejected.append(row))["id"].to_pylist() == [1, 3]
    assert len(rejected) == 2


@pytest.mark.parametrize(
    "rows",
    [pl.DataFrame({"id": [1], "ulr": ["/"]}), pd.DataFrame({"id": [1, "2"], "ulr": "/"})],
    ids=["typed", "with objects"],
)
def test_a_frame_with_an_unknown_column_is_refused_whole_even_with_a_handler(fit: Fit, rows: Any) -> None:
    with pytest.raises(TidewaterError, match='column "ulr": the table has no such'):
        fit(rows, SCHEMA, lambda *_: None)


@pytest.mark.parametrize(
    "column", [[19753], pd.period_range("2027-01", periods=1, freq="M"), pd.to_timedelta([1], "s")]
)
@pytest.mark.parametrize("first", [1, "1"])
def test_so_is_one_with_a_whole_column_of_the_wrong_kind(fit: Fit, column: Any, first: Any) -> None:
    with pytest.raises(TidewaterError, match='column "day"'):
        fit(pd.DataFrame({"id": pd.Series([first], dtype=object), "day": column}), SCHEMA, lambda *_: None)


def test_rows_keep_their_order_and_numbers_across_conversions(fit: Fit) -> None:
    given = ["bad" if n % 97 == 0 else str(n) if n % 5 == 0 else n for n in range(12_000)]
    texts = pa.table({"id": map(str, given)})
    for rows in ([{"id": value} for value in given], texts, texts.to_pylist()):
        errors: list[str] = []

        stored = fit(rows, SCHEMA, lambda _, error: errors.append(error.message))  # noqa: B023

        assert stored["id"].to_pylist() == [n for n in range(12_000) if n % 97]
        assert [error.partition(",")[0] for error in errors] == [f"row {n + 1}" for n in range(0, 12_000, 97)]


@pytest.mark.parametrize(
    ("given", "stored"),
    [
        (pa.array([Decimal("19.99")], pa.decimal256(70, 20)), 19.99),
        (pa.array([Decimal("1E+3")], pa.decimal128(5, -2)), 1000.0),
        (pa.array([[1, 2]], pa.list_view(pa.int8())), [1.0, 2.0]),
        (pl.Series([["1.5"]], dtype=pl.List(pl.Categorical)), [1.5]),
        (pl.Series([2**100], dtype=pl.Int128), 2.0**100),
    ],
)
def test_rare_column_types(fit: Fit, given: Any, stored: Any) -> None:
    rows = pl.DataFrame({"v": given}) if isinstance(given, pl.Series) else pa.table({"v": given})
    schema = pa.schema({"v": pa.array([stored]).type})

    assert fit(rows, schema, None)["v"].to_pylist() == [stored]


def test_values_of_the_columns_own_types_need_no_node() -> None:
    exact = TABLE.drop_columns(["labels"])
    dicts = [{key: value for key, value in row.items() if key not in ("ratio", "labels")} for row in ROWS]
    fitter = Fitter(SCHEMA, lambda call: pytest.fail(f"asked for {call}"), None)

    for rows in (dicts, exact, pl.DataFrame(exact.drop_columns(["key", "place"]))):
        assert fitter.fit(rows)["tags"] == TABLE["tags"]


def test_frames_as_people_have_them(fit: Fit) -> None:
    moment = pd.Timestamp("2027-01-05 10:00:00.123456000", tz="Europe/Oslo")
    frame = pd.DataFrame({"id": [7], "url": pd.Categorical(["/"]), "count": [float("nan")], "at": [moment]})
    expected = {"id": 7, "url": "/", "count": None, "at": datetime(2027, 1, 5, 9, 0, 0, 123456, UTC)}

    for rows in (frame.set_index("id"), pl.from_pandas(frame)):
        assert fit(rows, SCHEMA, None).select(list(expected)).to_pylist() == [expected]


def test_a_frame_gives_a_table_that_takes_it(fit: Fit) -> None:
    frame = pd.DataFrame({"id": [5, 1, 9], "kind": pd.Categorical(["a", "b", "a"]), "at": pd.Timestamp(2030, 1, 1)})

    for rows in (frame.sort_values("id"), frame.set_index("id"), pl.from_pandas(frame), pa.table(frame)):
        schema = _schema.to_arrow(_schema.from_arrow(schema_of(rows)))
        assert schema == pa.schema({"id": pa.int64(), "kind": pa.string(), "at": pa.timestamp("us")})
        assert fit(rows, schema, None).num_rows == 3


def test_a_batch_past_the_limit_is_divided_unless_it_must_be_atomic() -> None:
    rows = pa.table({"id": range(150), "url": ["x" * (MAX_BATCH_BYTES // 100 * (n % 3)) for n in range(150)]})

    parts = [(pa.ipc.open_stream(part).read_all(), count) for part, count, *_ in encode(rows, divisible=True)]

    assert len(parts) > 1 and all(part.num_rows == count for part, count in parts)
    assert pa.concat_tables(part for part, _ in parts) == rows
    with pytest.raises(TidewaterError, match="fewer rows"):
        encode(rows, divisible=False)


def test_many_small_rows_are_divided_into_batches_of_a_few_megabytes() -> None:
    rows = pa.table({"url": pa.repeat("/home", 4_000_000)})

    sizes = [len(part) for part, *_ in encode(rows, divisible=True)]

    assert 2 << 20 < min(sizes) <= max(sizes) <= 4 << 20


def test_a_row_past_the_limit_is_refused_before_any_is_sent() -> None:
    with pytest.raises(TidewaterError, match="a row may have") as raised:
        encode(pa.table({"url": ["", "x" * MAX_BATCH_BYTES]}), divisible=True)
    assert raised.value.code == ErrorCode.LIMIT_EXCEEDED
