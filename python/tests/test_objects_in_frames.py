"""Series and frames that hold Python's own objects."""

from array import array
from collections.abc import Callable, Iterator
from datetime import UTC, date, datetime
from decimal import Decimal
from itertools import groupby
from types import MappingProxyType, SimpleNamespace
from typing import Any, NamedTuple
from uuid import uuid4

import pandas
import polars
import pyarrow as pa
import pytest

from tidewater import Client, TidewaterError

NODES = 1
COLUMNS = {"id": pa.uuid(), "day": pa.date32(), "at": pa.timestamp("us"), "text": pa.string(), "big": pa.int64()}


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"objects.t{uuid4().hex}", COLUMNS).name


@pytest.mark.parametrize("series", [pandas.Series, lambda rows: polars.Series(rows, dtype=polars.Object)])
def test_a_series_of_dicts_is_stored_as_the_list_is(tw: Client, table: str, series: Any) -> None:
    rows = [
        {"at": date(2024, 1, 1), "text": Decimal("1.5")},
        {"at": datetime(2024, 1, 1, 12, 30), "text": Decimal("2.125")},
        {"at": datetime(2024, 1, 1, 12, 30, tzinfo=UTC), "text": None},
    ]
    rejected = []

    with tw.stream(table, "job", on_rejected=lambda row, _: rejected.append(row)) as stream:
        stream.append(series(rows))

    assert rejected == rows[2:]
    assert tw.scan(table, ["at", "text"]).to_arrow().to_pylist() == [
        {"at": datetime(2024, 1, 1), "text": "1.5"},
        {"at": datetime(2024, 1, 1, 12, 30), "text": "2.125"},
    ]


IDS = polars.Series([uuid4(), uuid4()], dtype=polars.Object)
VIEWS = pa.array([None, None], pa.list_view(pa.int8()))
WRONG = {
    "Polars, unknown": polars.DataFrame({"id": IDS, "other": [1, 2]}),
    "Polars, wrong kind": polars.DataFrame({"id": IDS, "day": [None, 2]}),
    "Polars, wide integers": polars.DataFrame({"day": polars.Series([1, 2], dtype=polars.Int128)}),
    "pandas, objects of the wrong kind": pandas.DataFrame({"day": pandas.Series([1, 2], dtype=object)}),
    "Arrow, wrong kind beside a view": pa.table({"day": [1, 2], "text": VIEWS}),
}


@pytest.mark.parametrize("name", WRONG)
def test_a_wrong_column_refuses_the_frame_though_rows_may_be_set_aside(tw: Client, table: str, name: str) -> None:
    with tw.stream(table, "job", on_rejected=lambda *_: None) as stream, pytest.raises(TidewaterError, match="column"):
        stream.append(WRONG[name], cursor="past")

    assert stream.cursor is None


def test_a_bad_value_among_objects_is_still_only_set_aside(tw: Client, table: str) -> None:
    frame = polars.DataFrame(
        {"id": IDS, "day": ["never", "2024-01-01"], "big": polars.Series([1 << 100, 1], dtype=polars.Int128)}
    )

    with tw.stream(table, "job", on_rejected=lambda *_: None) as stream:
        stream.append(frame)

    assert tw.scan(table, ["big"]).to_arrow().to_pylist() == [{"big": 1}]


def test_polars_structs_go_into_a_map_beside_wide_integers(tw: Client) -> None:
    table = tw.create_table(f"objects.t{uuid4().hex}", {"big": "int64", "m": pa.map_(pa.string(), pa.int64())}).name

    with tw.stream(table, "job") as stream:
        stream.append(polars.DataFrame({"big": polars.Series([1], dtype=polars.Int128), "m": [{"a": 2}]}))

    assert tw.scan(table).to_arrow().to_pylist() == [{"big": 1, "m": [("a", 2)]}]


@pytest.mark.parametrize("kind", [polars.Object, polars.Float64])
def test_a_column_of_only_nan_is_null_where_no_number_belongs(tw: Client, table: str, kind: Any) -> None:
    with tw.stream(table, "job") as stream:
        stream.append(polars.DataFrame({"id": IDS, "text": polars.Series([float("nan")] * 2, dtype=kind)}))

    assert tw.scan(table, ["text"]).to_arrow().to_pylist() == [{"text": None}] * 2


TIMES = pa.array([1_000, 1_001], pa.timestamp("ns"))
WITH_NANOSECONDS = {
    "Arrow": pa.table({"at": TIMES}),
    "pandas": pandas.DataFrame({"at": TIMES.to_pandas()}),
    "Polars": polars.DataFrame({"at": TIMES}),
    "Polars, beside objects": polars.DataFrame({"at": TIMES, "id": IDS}),
    "pandas times": [{"at": time} for time in TIMES.to_pandas()],
    "NumPy times": [{"at": time} for time in TIMES.to_numpy()],
    "Arrow scalars": [{"at": time} for time in TIMES],
}


@pytest.mark.parametrize("name", WITH_NANOSECONDS)
def test_a_time_that_would_lose_its_nanoseconds_is_refused(tw: Client, table: str, name: str) -> None:
    causes = []

    with tw.stream(table, "job", on_rejected=lambda _, cause: causes.append(cause.message)) as stream:
        stream.append(WITH_NANOSECONDS[name])

    assert len(causes) == 1 and causes[0].startswith('row 2, column "at"'), causes
    assert tw.scan(table, ["at"]).to_arrow().to_pylist() == [{"at": datetime(1970, 1, 1, microsecond=1)}]


@pytest.mark.parametrize("values", [[None], [None, []]], ids=str)
def test_a_list_of_structs_with_uuids_may_have_no_elements(tw: Client, values: list[Any]) -> None:
    table = tw.create_table(f"objects.t{uuid4().hex}", {"items": pa.list_(pa.struct({"sku": pa.uuid()}))}).name
    rows = [{"items": value} for value in values]

    with tw.stream(table, "job") as stream:
        stream.append(rows)
        stream.flush()
        stream.append(tw.scan(table).to_arrow())

    assert tw.scan(table).to_arrow().to_pylist() == rows * 2


def test_a_generators_rows_are_stored_as_they_were_when_it_gave_them(tw: Client) -> None:
    table = tw.create_table(f"objects.t{uuid4().hex}", {"id": "int64", "items": pa.list_(pa.int64())}).name

    def refilled() -> Iterator[dict[str, Any]]:
        row: dict[str, Any] = {}
        for row["id"], row["items"] in groupby(range(4), lambda number: number // 2):
            yield row

    with tw.stream(table, "job") as stream:
        stream.append(refilled())

    assert tw.scan(table).to_arrow().to_pylist() == [{"id": 0, "items": [0, 1]}, {"id": 1, "items": [2, 3]}]


class Pair(NamedTuple):
    id: int
    items: Any


class View:
    def __init__(self, items: list[int]) -> None:
        self.items = items

    def __iter__(self) -> Iterator[int]:
        return iter(self.items)


class SharingView(View):
    def copy(self) -> "SharingView":
        return SharingView(self.items)


@pytest.mark.parametrize(
    "row_of",
    [
        lambda state: Pair(0, state.items),
        lambda state: Pair(0, iter(state.items)),
        lambda state: MappingProxyType({"id": 0, "items": state.items}),
        lambda state: {"id": 0, "items": state.counts.keys()},
        lambda state: {"id": 0, "items": state.array},
        lambda state: {"id": 0, "items": View(state.items)},
        lambda state: {"id": 0, "items": SharingView(state.items)},
        lambda state: pandas.Series({"id": 0, "items": state.items}),
    ],
    ids=[
        "named tuple",
        "its iterator",
        "read-only mapping",
        "view of a dict",
        "array",
        "own class",
        "its copy",
        "series",
    ],
)
def test_so_are_those_in_other_containers(tw: Client, row_of: Callable[[SimpleNamespace], Any]) -> None:
    table = tw.create_table(f"objects.t{uuid4().hex}", {"id": "int64", "items": pa.list_(pa.int64())}).name

    def growing() -> Iterator[Any]:
        state = SimpleNamespace(items=[], counts={}, array=array("q"))
        for number in range(2):
            state.items.append(number)
            state.counts[number] = 1
            state.array.append(number)
            yield row_of(state)

    with tw.stream(table, "job") as stream:
        stream.append(growing())

    assert tw.scan(table).to_arrow()["items"].to_pylist() == [[0], [0, 1]]


def test_a_handler_gets_a_generators_own_row_unless_that_has_changed(tw: Client) -> None:
    table = tw.create_table(f"objects.t{uuid4().hex}", {"id": "int64"}).name
    kept, refilled = {"id": "kept"}, {"id": "refilled"}
    rejected: list[Any] = []

    def rows() -> Iterator[dict[str, Any]]:
        yield kept
        yield refilled
        refilled["id"] = "later"

    with tw.stream(table, "job", on_rejected=lambda row, _: rejected.append(row)) as stream:
        stream.append(rows())

    assert rejected == [kept, {"id": "refilled"}]
    assert rejected[0] is kept


def test_so_does_it_one_of_the_jobs_own_class(tw: Client) -> None:
    table = tw.create_table(f"objects.t{uuid4().hex}", {"id": "int64"}).name
    rows, rejected = [View([1]), {"id": View([1])}], []

    with tw.stream(table, "job", on_rejected=lambda row, _: rejected.append(row)) as stream:
        stream.append(row for row in rows)  # type: ignore

    assert rejected == rows


def test_a_handler_may_take_its_row_out_of_the_list(tw: Client) -> None:
    table = tw.create_table(f"objects.t{uuid4().hex}", {"id": "int64"}).name
    rows: list[Any] = [{"id": "bad"}, {"id": "worse"}, {"id": 1}]

    with tw.stream(table, "job", on_rejected=lambda row, _: rows.remove(row)) as stream:
        stream.append(rows)

    assert rows == [{"id": 1}]


def test_pandas_is_given_uuids_in_lists(tw: Client) -> None:
    columns = {"ids": pa.list_(pa.uuid()), "n": pa.int64(), "box": pa.struct({"ids": pa.list_(pa.uuid())})}
    table = tw.create_table(f"objects.t{uuid4().hex}", columns).name
    rows = [{"ids": [uuid4()], "n": 1, "box": {"ids": [uuid4()]}}]
    with tw.stream(table, "job") as stream:
        stream.append(rows)

    assert tw.scan(table).to_pandas().to_dict("records") == rows


@pytest.mark.parametrize("frame", [pa.table, lambda table: polars.DataFrame(table).with_columns(id=IDS)])
def test_nanoseconds_are_refused_in_any_zone_and_at_any_depth(tw: Client, frame: Any) -> None:
    def nested(time: pa.DataType) -> pa.DataType:
        return pa.list_(pa.struct({"at": time}))

    table = tw.create_table(f"objects.t{uuid4().hex}", {"id": pa.uuid(), "log": nested(pa.timestamp("us", "UTC"))}).name
    given = pa.array([[{"at": 1_000}], [{"at": 1_001}]], nested(pa.timestamp("ns", "Asia/Kolkata")))

    with tw.stream(table, "job", on_rejected=lambda *_: None) as stream:
        stream.append(frame(pa.table({"log": given})))

    assert tw.scan(table).to_arrow()["log"].to_pylist() == [[{"at": datetime(1970, 1, 1, 0, 0, 0, 1, UTC)}]]


def test_bytes_of_a_fixed_width_keep_what_follows_a_zero(tw: Client) -> None:
    table = tw.create_table(f"objects.t{uuid4().hex}", {"digest": "binary"}).name
    digests = [b"a\0b", b"\0\0c"]

    with tw.stream(table, "job") as stream:
        stream.append(pandas.DataFrame({"digest": digests}).astype("S3"))

    assert tw.scan(table).to_arrow()["digest"].to_pylist() == digests
