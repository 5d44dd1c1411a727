"""Values that change if they are read twice, or if pandas or Arrow is left to guess what they are."""

from collections.abc import Iterator, Mapping
from decimal import Decimal
from typing import Any
from uuid import uuid4

import pandas
import polars
import pyarrow as pa
import pytest

from tidewater import Client, TidewaterError

ID = 1234567890123456789


def stored(tw: Client, columns: dict[str, Any], rows: Any) -> list[dict[str, Any]]:
    table = tw.create_table(f"unusual.t{uuid4().hex}", columns).name
    with tw.stream(table, "job") as stream:
        stream.append(rows)
    return list(tw.scan(table).to_arrow().to_pylist())


def test_iterators_keep_their_values_in_a_batch_that_must_be_halved(tw: Client) -> None:
    rows = [{"tags": map(str.strip, [" a", "b "]), "padding": "x" * (1 << 20)} for _ in range(10)]

    got = stored(tw, {"tags": pa.list_(pa.string()), "padding": pa.string()}, rows)

    assert [row["tags"] for row in got] == [["a", "b"]] * 10


def test_arrow_scalars_of_structs_and_maps_keep_their_nulls(tw: Client) -> None:
    columns = {"point": pa.struct({"x": pa.int64()}), "counts": pa.map_(pa.string(), pa.int64())}
    given = pa.table({"point": [None, {"x": 1}], "counts": [None, [("a", 2)]]}, pa.schema(columns))

    got = stored(tw, columns, [{name: given[name][at] for name in columns} for at in range(2)])

    assert got == given.to_pylist()


INDEXES = {
    "objects": pandas.Index([ID, ID + 1, None], dtype=object, name="id"),
    "a level": pandas.MultiIndex(levels=[[ID, ID + 1], [0]], codes=[[0, 1, -1], [0, 0, 0]], names=["id", None]),
}


@pytest.mark.parametrize("name", INDEXES)
def test_large_ids_in_an_index_keep_their_digits_beside_a_missing_one(tw: Client, name: str) -> None:
    got = stored(tw, {"id": "int64", "n": "int64"}, pandas.DataFrame({"n": [0, 1, 2]}, index=INDEXES[name]))

    assert got == [{"id": ID, "n": 0}, {"id": ID + 1, "n": 1}, {"id": None, "n": 2}]


class MultiDict(Mapping[str, Any]):
    """As aiohttp gives a form or a query."""

    def __init__(self, *pairs: tuple[str, Any]) -> None:
        self.pairs = pairs

    def __getitem__(self, key: str) -> Any:
        return dict(self.pairs)[key]

    def __iter__(self) -> Iterator[str]:
        return (key for key, _ in self.pairs)

    def __len__(self) -> int:
        return len(self.pairs)

    def items(self) -> Any:
        return self.pairs


@pytest.mark.parametrize("container", [list, iter, lambda rows: pandas.Series(rows, dtype=object)])
def test_a_mapping_that_repeats_a_key_is_refused(tw: Client, container: Any) -> None:
    columns = {"tag": pa.string(), "query": pa.map_(pa.string(), pa.string())}
    once, twice = MultiDict(("tag", "a")), MultiDict(("tag", "a"), ("tag", "b"))

    for row, why in [(twice, "by column name"), ({"query": twice}, "a key appears twice")]:
        with pytest.raises(TidewaterError, match=why):
            stored(tw, columns, container([row]))
    got = stored(tw, columns, container([once, {"query": once}]))
    assert got == [{"tag": "a", "query": None}, {"tag": None, "query": [("tag", "a")]}]


SINGLES = pa.table(
    {
        "x": pa.array([1.1, None], pa.float32()),
        "nested": pa.array([{"xs": [1.1, None]}, None], pa.struct({"xs": pa.list_(pa.float32())})),
        "named": pa.array([[("a", 1.1)], None], pa.map_(pa.string(), pa.float32())),
    }
)
ROW_BY_ROW = {
    "pandas": SINGLES.to_pandas(types_mapper=pandas.ArrowDtype).assign(other=pandas.Series([1, "2"], dtype=object)),
    "categories": pandas.DataFrame({"x": SINGLES["x"].to_pandas().astype("category"), "other": [1, "2"]}),
    "Polars": polars.DataFrame(SINGLES).with_columns(other=polars.Series([1, 2], dtype=polars.Object)),
    "Arrow": SINGLES.append_column("views", pa.array([[1], None], pa.list_view(pa.int64()))),
}


@pytest.mark.parametrize("name", ROW_BY_ROW)
def test_a_float_has_the_same_digits_in_a_decimal_whatever_is_beside_it(tw: Client, name: str) -> None:
    wide = pa.decimal128(38, 30)
    columns = {"x": wide, "nested": pa.struct({"xs": pa.list_(wide)}), "named": pa.map_(pa.string(), wide)}
    columns |= {"other": pa.int64(), "views": pa.list_(pa.int64())}
    compared = ["x"] if name == "categories" else SINGLES.column_names

    got, alone = stored(tw, columns, ROW_BY_ROW[name]), stored(tw, columns, SINGLES)

    assert got[0]["x"] == Decimal("1.1")
    assert [[row[each] for each in compared] for row in got] == [[row[each] for each in compared] for row in alone]
