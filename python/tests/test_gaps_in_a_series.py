"""To pandas, NaN is a missing value."""

from math import nan
from typing import Any
from uuid import uuid4

import numpy
import pandas
import pyarrow as pa
import pytest

from tidewater import Client


def test_nan_in_a_series_of_dicts_is_null(tw: Client) -> None:
    columns = {"id": pa.int64(), "price": pa.float64(), "sizes": pa.list_(pa.int64())}
    table = tw.create_table(f"objects.t{uuid4().hex}", columns).name
    frame = pandas.DataFrame({"id": [1, nan], "price": [nan, 1.5], "sizes": [[1, nan], nan]})

    with tw.stream(table, "job") as stream:
        stream.append(frame.apply(lambda row: row.to_dict(), axis=1))

    assert tw.scan(table).to_arrow().to_pylist() == [
        {"id": 1, "price": None, "sizes": [1, None]},
        {"id": None, "price": 1.5, "sizes": None},
    ]


@pytest.mark.parametrize("kind", [pa.float64(), pa.int64()])
@pytest.mark.parametrize(
    "cell", [[1.0, nan], (1.0, nan), numpy.array([1, nan]), numpy.array([1, nan], "float32"), [1, numpy.float32(nan)]]
)
def test_nan_inside_a_cell_of_a_frame_is_null(tw: Client, kind: pa.DataType, cell: Any) -> None:
    table = tw.create_table(f"objects.t{uuid4().hex}", {"sizes": pa.list_(kind)}).name

    with tw.stream(table, "job") as stream:
        stream.append(pandas.DataFrame({"sizes": [cell]}))
        stream.append(pandas.Series([{"sizes": cell}]))

    assert tw.scan(table).to_arrow().to_pylist() == [{"sizes": [1, None]}] * 2


def test_nulls_survive_a_copy_through_pandas(tw: Client) -> None:
    prices = pa.list_(pa.float64())
    columns = {"flat": prices, "held": pa.struct({"prices": prices}), "keyed": pa.map_(pa.string(), prices)}
    original, copy = (tw.create_table(f"objects.t{uuid4().hex}", columns).name for _ in range(2))
    rows = [{"flat": [1.5, None], "held": {"prices": [None]}, "keyed": [("a", [None, 2.5])]}]
    with tw.stream(original, "job") as stream:
        stream.append(rows)

    with tw.stream(copy, "job") as stream:
        stream.append(tw.scan(original).to_pandas())

    assert tw.scan(copy).to_arrow().to_pylist() == rows
