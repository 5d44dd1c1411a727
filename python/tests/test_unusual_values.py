"""Values that change if they are read twice, or if pandas or Arrow is left to guess what they are."""

from typing import Any
from uuid import uuid4

import pandas
import pyarrow as pa
import pytest

from tidewater import Client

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
