"""The named index of a pandas Series of rows, such as `groupby().apply()` gives."""

from typing import Any
from uuid import uuid4

import pandas
import pyarrow as pa
import pytest

from tidewater import Client, TidewaterError

NODES = 1

pytestmark = pytest.mark.parametrize("dtype", [object, pandas.ArrowDtype(pa.struct({"clicks": pa.int64()}))], ids=str)
USERS = pandas.Index([7, 8], name="user")


@pytest.fixture(autouse=True, params=["pandas 3", "pandas 2"])
def release(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    if request.param == "pandas 2":
        monkeypatch.delattr(pandas.Series, "__arrow_c_stream__", raising=False)


def stored(tw: Client, columns: dict[str, str], dtype: Any, index: Any, *, gains: bool = False) -> Any:
    table = tw.create_table(f"series.t{uuid4().hex}", columns | {"clicks": "int64"}).name
    if gains:
        tw.gain_columns(table)
    with tw.transaction(table, "job") as out:
        out.append(pandas.Series([{"clicks": 1}, {"clicks": 2}], index, dtype))
        out.commit("1")
    return tw.scan(table).to_arrow().sort_by("clicks").to_pydict()


def test_it_fills_or_brings_a_column(tw: Client, dtype: Any) -> None:
    wanted = {"user": [7, 8], "clicks": [1, 2]}
    assert stored(tw, {"user": "int64"}, dtype, USERS) == stored(tw, {}, dtype, USERS, gains=True) == wanted


def test_so_does_each_named_level(tw: Client, dtype: Any) -> None:
    index = pandas.MultiIndex.from_tuples([(2**53 + 1, "a", 0), (None, "b", 1)], names=["user", "Page", None])
    wanted = {"user": [2**53 + 1, None], "page": ["a", "b"], "clicks": [1, 2]}
    assert stored(tw, {"user": "int64", "page": "string"}, dtype, index) == wanted


def test_it_yields_to_the_rows_own_values_and_needs_no_column(tw: Client, dtype: Any) -> None:
    assert stored(tw, {}, dtype, USERS.rename("Clicks")) == stored(tw, {}, dtype, USERS) == {"clicks": [1, 2]}


def test_a_key_that_was_derived_from_a_column_is_left_out(tw: Client, dtype: Any) -> None:
    months = pandas.period_range("2024-01", periods=2, freq="M", name="at")
    bands = pandas.Index(pandas.cut([1, 3], [0, 1, 5]), name="at")
    for index in (months, bands):
        assert stored(tw, {}, dtype, index, gains=True) == {"clicks": [1, 2]}
    for index in (months, bands, months.month):
        assert stored(tw, {"at": "date32"}, dtype, index) == {"at": [None, None], "clicks": [1, 2]}


def test_the_first_of_two_levels_of_one_name_counts(tw: Client, dtype: Any) -> None:
    index = pandas.MultiIndex.from_arrays([USERS, USERS])
    assert stored(tw, {"user": "int64"}, dtype, index) == {"user": [7, 8], "clicks": [1, 2]}


def test_a_former_name_is_refused_only_if_its_column_would_be_null(tw: Client, dtype: Any) -> None:
    table = tw.create_table(f"series.t{uuid4().hex}", {"user": "int64", "was": "int64"}).name
    tw.rename_column(table, "user", "uid")
    tw.rename_column(table, "was", "clicks")
    rows = pandas.Series([{"clicks": 1}, {"clicks": 2}], USERS, dtype)

    with tw.stream(table, "job") as stream:
        with pytest.raises(TidewaterError, match="user"):
            stream.append(rows)
        stream.append(rows.rename_axis("was"))

    assert tw.scan(table).count() == 2


@pytest.mark.parametrize(
    ("kind", "keys"),
    [("timestamp[us]", pandas.to_datetime([1, 2])), ("int32", [2**31, 2**32]), ("int64", ["u501", "u77"])],
)
def test_a_true_key_that_does_not_fit_is_refused(tw: Client, dtype: Any, kind: str, keys: Any) -> None:
    with pytest.raises(TidewaterError, match='column "user"'):
        stored(tw, {"user": kind}, dtype, pandas.Index(keys, name="user"))


def test_but_labels_of_bands_are_left_out(tw: Client, dtype: Any) -> None:
    for labels in (pandas.cut([1, 3], [0, 1, 5], labels=["low", "high"]), [False, True]):
        assert stored(tw, {"v": "int64"}, dtype, pandas.Index(labels, name="v"))["clicks"] == [1, 2]


@pytest.mark.parametrize(
    "key", ["2024-01-01T10:00:00Z", "31/01/2024", "31 janv. 2024", "Jan 31 10:00", 1_704_103_200, 1.7e18, 45322.25]
)
def test_a_whole_time_that_does_not_fit_is_refused(tw: Client, dtype: Any, key: Any) -> None:
    with pytest.raises(TidewaterError, match='column "at"'):
        stored(tw, {"at": "timestamp[us]"}, dtype, pandas.Index([key, key], name="at"))


PARTS = ["Monday", "2024-01", "2024-W05", "2024 week 05", "2024-01-01/2024-01-07", "(0.0, 11.5]", "9 to 12"]


@pytest.mark.parametrize("key", [*PARTS, "13:20:00", "01:20 PM", "Mon 13:20", 202401, 13 + 20 / 60])
def test_but_a_part_of_one_is_left_out(tw: Client, dtype: Any, key: Any) -> None:
    assert stored(tw, {"at": "timestamp[us]"}, dtype, pandas.Index([key, key], name="at"))["at"] == [None, None]


@pytest.mark.parametrize(("kind", "label"), [("int64", "eu"), ("timestamp[us]", "31/01/2024")])
def test_so_is_a_label_that_the_rows_hold_under_another_name(tw: Client, dtype: Any, kind: str, label: str) -> None:
    table = tw.create_table(f"series.t{uuid4().hex}", {"source": kind, "label": "string"}).name
    dtype = dtype if dtype is object else pandas.ArrowDtype(pa.struct({"label": pa.string()}))
    index = pandas.Index([label, label], name="source")

    with tw.stream(table, "job") as stream:
        with pytest.raises(TidewaterError, match='column "source"'):
            stream.append(pandas.Series([{"label": label}, {"label": "another"}], index, dtype))
        stream.append(pandas.Series([{"label": label}] * 2, index, dtype))

    assert tw.scan(table).to_arrow().to_pylist() == [{"source": None, "label": label}] * 2


def test_so_is_a_fraction_that_they_hold(tw: Client, dtype: Any) -> None:
    table = tw.create_table(f"series.t{uuid4().hex}", {"n": "int64", "share": "float64"}).name
    dtype = dtype if dtype is object else pandas.ArrowDtype(pa.struct({"share": pa.float64()}))

    with tw.stream(table, "job") as stream:
        stream.append(pandas.Series([{"share": 0.5}], pandas.Index([0.5], name="n"), dtype))

    assert tw.scan(table).to_arrow().to_pylist() == [{"n": None, "share": 0.5}]


@pytest.mark.parametrize("left", ["string", "int64", "float64", "category"])
def test_a_series_without_rows_may_have_any_type(tw: Client, dtype: Any, left: str) -> None:
    """`apply` leaves the type as it was if it has nothing to do."""
    table = tw.create_table(f"series.t{uuid4().hex}", {"user": "int64", "clicks": "int64"}).name

    with tw.stream(table, "job") as stream, tw.transaction(table, "batch") as out:
        for each in (left, dtype):
            for index in (None, USERS[:0]):
                stream.append(pandas.Series([], index, each))
                out.append(pandas.Series([], index, each))
        out.commit("1")

    assert tw.scan(table).to_arrow().num_rows == 0


def test_a_transaction_takes_a_series_of_frames(tw: Client, dtype: Any) -> None:
    table = tw.create_table(f"series.t{uuid4().hex}", {"user": "int64", "clicks": "int64"}).name
    frames = pandas.Series([1, 2]).map(lambda clicks: pandas.DataFrame({"clicks": [clicks]}))

    with tw.transaction(table, "job") as out:
        out.append(frames)
        out.append(pandas.Series([{"clicks": 3}], dtype=dtype))
        out.commit("1")
    with tw.transaction(table, "job") as out, pytest.raises(TypeError, match="append takes rows"):
        out.append(frames.set_axis(USERS))

    assert sorted(tw.scan(table).to_arrow()["clicks"].to_pylist()) == [1, 2, 3]
