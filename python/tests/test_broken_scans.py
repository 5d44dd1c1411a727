"""A scan gives each row of the table that it began on once, or fails, however it is broken or read again."""

from collections.abc import Callable
from typing import Any
from uuid import uuid4

import duckdb
import polars
import pyarrow as pa
import pytest
from conftest import known

from tidewater import Client, ErrorCode, TidewaterError
from tidewater._read import _scan

COLUMNS = {"id": pa.int32(), "point": pa.list_(pa.struct({"x": pa.int32()})), "padding": pa.string()}
ROWS = 3000


@pytest.fixture
def table(tw: Client) -> str:
    """Its rows take a response several reads."""
    name = tw.create_table(f"broken.t{uuid4().hex}", COLUMNS).name
    with tw.stream(name, "job") as stream:
        for start in range(0, ROWS, 1000):
            stream.append([{"id": id, "point": [{"x": 1}], "padding": "x" * 2000} for id in range(start, start + 1000)])
    return name


@pytest.fixture
def cut(monkeypatch: pytest.MonkeyPatch) -> Callable[..., None]:
    """Breaks the next reads of any response, as a lost connection does."""
    read, faults = _scan._Download.readinto, list[BaseException]()

    def unless_cut(download: Any, buffer: Any) -> int:
        if faults:
            raise faults.pop()
        return read(download, buffer)

    monkeypatch.setattr(_scan._Download, "readinto", unless_cut)
    return lambda fault=None: faults.append(fault or TidewaterError(ErrorCode.UNAVAILABLE, "cut"))


def test_a_scan_does_not_move_to_another_table_of_the_same_name(tw: Client, table: str, cut: Any) -> None:
    reader = tw.scan(table).to_reader()
    tw.drop_table(table)
    tw.create_table(table, COLUMNS)
    cut()

    with pytest.raises(TidewaterError, match="dropped during the scan"):
        reader.read_all()


def test_a_scan_carries_on_in_its_own_columns_when_some_are_added(tw: Client, table: str, cut: Any) -> None:
    before, reader = tw.scan(table).to_arrow(), tw.scan(table).to_reader()
    tw.add_column(table, "late", "long")
    tw.add_column(table, "point.element.y", "long")
    cut()

    assert reader.read_all().sort_by("id") == before.sort_by("id")


def test_and_when_some_are_widened(tw: Client, table: str, cut: Any) -> None:
    before, reader = tw.scan(table).to_arrow(), tw.scan(table).to_reader()
    tw.widen_column(table, "id", "long")
    tw.widen_column(table, "point.element.x", "long")
    cut()

    assert reader.read_all().sort_by("id") == before.sort_by("id")


@pytest.mark.parametrize(
    ("narrow", "wide", "value"),
    [(pa.int32(), "long", 2**40), (pa.float32(), "double", 0.1), (pa.decimal128(2, 0), "decimal(9,0)", 1000)],
)
def test_but_fails_if_a_new_value_needs_the_wider_type(
    tw: Client, table: str, cut: Any, narrow: pa.DataType, wide: str, value: float
) -> None:
    tw.add_column(table, "more", pa.map_(pa.string(), pa.struct({"v": narrow})))
    reader = tw.scan(table).to_reader()
    tw.widen_column(table, "more.value.v", wide)
    with tw.stream(table, "later") as stream:
        stream.append([{"more": {"key": {"v": value}}}])
    cut()

    with pytest.raises(TidewaterError, match="unavailable"):
        reader.read_all()


@pytest.mark.parametrize(
    ("path", "value"),
    [
        ("s.n", {"n": None, "tags": [], "m": {}}),
        ("s.tags.element", {"n": 1, "tags": [None], "m": {}}),
        ("s.m.value", {"n": 1, "tags": [], "m": {"k": None}}),
    ],
)
def test_or_is_a_null_that_was_allowed_meanwhile(tw: Client, table: str, cut: Any, path: str, value: Any) -> None:
    number = pa.field("n", pa.int32(), nullable=False)
    tw.add_column(table, "s", pa.struct([number, ("tags", pa.list_(number)), ("m", pa.map_(pa.string(), number))]))
    first, second = tw.scan(table).to_reader(), tw.scan(table).to_reader()
    tw.allow_null(table, path)
    cut()
    assert first.read_all().num_rows == ROWS

    with tw.stream(table, "later") as stream:
        stream.append([{"s": value}])
    cut()

    with pytest.raises(TidewaterError, match="has changed"):
        second.read_all()


def test_or_if_a_column_is_another_of_the_same_name(tw: Client, table: str, cut: Any) -> None:
    tw.add_column(table, "more", "long")
    reader = tw.scan(table).to_reader()
    tw.drop_column(table, "more")
    tw.add_column(table, "more", "long")
    cut()

    with pytest.raises(TidewaterError, match="has changed"):
        reader.read_all()


@pytest.mark.parametrize("replaced", [False, True])
def test_a_scan_whose_version_is_gone_says_why(
    tw: Client, of_rows: Client, table: str, cut: Any, monkeypatch: pytest.MonkeyPatch, replaced: bool
) -> None:
    begin = _scan._Download.__init__

    def with_an_expired_version(download: Any, *arguments: Any) -> None:
        begin(download, *arguments)
        download.token += "0"

    monkeypatch.setattr(_scan._Download, "__init__", with_an_expired_version)
    tw.checkpoint(table)
    reader = of_rows.scan(table).to_reader()
    reader.read_next_batch()
    if replaced:
        tw.drop_table(table)
        tw.create_table(table, COLUMNS)
    cut()

    with pytest.raises(TidewaterError) as raised:
        reader.read_all()
    assert raised.value.code == (ErrorCode.NO_SUCH_TABLE if replaced else ErrorCode.UNAVAILABLE)


@pytest.mark.parametrize("fault", [TidewaterError(ErrorCode.CORRUPT, "damaged"), TimeoutError()], ids=repr)
def test_a_reader_that_has_raised_raises_again(tw: Client, table: str, cut: Any, fault: Exception) -> None:
    reader = tw.scan(table).to_reader()
    cut(fault)

    with pytest.raises(type(fault)):
        reader.read_all()
    with pytest.raises(TidewaterError):
        reader.read_all()


@pytest.mark.parametrize("read", [polars.DataFrame, lambda rows: duckdb.from_arrow(rows).fetchall(), pa.table])
def test_other_libraries_pass_a_failure_on(tw: Client, table: str, cut: Any, read: Any) -> None:
    reader = tw.scan(table).to_reader()
    cut(TidewaterError(ErrorCode.CORRUPT, "damaged"))

    with pytest.raises(Exception, match="damaged"):
        read(reader)


def test_a_count_that_is_cut_is_asked_for_again(tw: Client, table: str, cut: Any) -> None:
    cut()

    assert tw.scan(table).count() == ROWS


def test_duckdb_is_not_given_rows_of_other_types_than_it_planned_for(tw: Client, table: str) -> None:
    with duckdb.connect() as db:
        db.register("rows", tw.scan(table))
        db.execute("prepare total as select sum(id) from rows")
        tw.add_column(table, "late", "long")
        assert db.execute("execute total").fetchall() == [(sum(range(ROWS)),)]

        tw.widen_column(table, "id", "long")

        with pytest.raises((duckdb.Error, TidewaterError), match="has changed"):
            db.execute("execute total").fetchall()


@known("DuckDB hands its filters to pyarrow, which drops NaN")
def test_duckdb_with_its_default_settings_finds_nan(tw: Client) -> None:
    table = tw.create_table("broken.nan", {"d": "float64"}).name
    with tw.stream(table, "job") as stream:
        stream.append([{"d": float("nan")}])

    with duckdb.connect() as db:
        assert len(db.from_arrow(tw.checkpoint(table)).fetchall()) == 1
        found = db.from_arrow(tw.checkpoint(table)).filter("d > 1").fetchall()

    if not found:
        pytest.fail("the filter dropped NaN")
    assert len(found) == 1


@pytest.mark.parametrize("breaks", [6, 7])
def test_a_scan_carries_on_after_any_number_of_breaks(tw: Client, table: str, cut: Any, breaks: int) -> None:
    reader = tw.scan(table).to_reader()
    for _ in range(breaks):
        cut()

    assert reader.read_all().num_rows == ROWS
