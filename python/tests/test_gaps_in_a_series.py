"""To pandas, NaN is a missing value."""

from collections import deque
from collections.abc import Callable
from decimal import Decimal
from math import isnan, nan
from types import MappingProxyType
from typing import Any
from uuid import uuid4

import numpy
import pandas
import polars
import pyarrow as pa
import pytest

from tidewater import Client

NODES = 1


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


def stored_from_cells(tw: Client, kind: pa.DataType, make: Callable[[], Any]) -> list[Any]:
    table = tw.create_table(f"objects.t{uuid4().hex}", {"cell": kind}).name
    cells = numpy.empty(1, object)
    cells[0] = make()
    with tw.stream(table, "job") as stream:
        stream.append(pandas.DataFrame({"cell": cells}))
        stream.append(pandas.Series([{"cell": make()}]))
    return list(tw.scan(table).to_arrow()["cell"].to_pylist())


@pytest.mark.parametrize("kind", [pa.float64(), pa.int64()])
@pytest.mark.parametrize("holder", [set, frozenset, deque, iter, pandas.Series, pandas.Index])
def test_so_is_nan_in_any_other_collection(tw: Client, kind: pa.DataType, holder: Any) -> None:
    stored = stored_from_cells(tw, pa.list_(kind), lambda: holder([1.0, nan]))

    assert [set(items) for items in stored] == [{1, None}] * 2


@pytest.mark.parametrize("holder", [pandas.Series, MappingProxyType])
@pytest.mark.parametrize("gap", [nan, Decimal("NaN")], ids=repr)
def test_and_in_any_other_record(tw: Client, holder: Any, gap: Any) -> None:
    point = pa.struct({"x": pa.int64(), "y": pa.float64()})

    assert stored_from_cells(tw, point, lambda: holder({"x": 1, "y": gap})) == [{"x": 1, "y": None}] * 2


@pytest.mark.parametrize(
    "holder", [pa.array, polars.Series, lambda items: pandas.Series(pandas.arrays.ArrowExtensionArray(pa.array(items)))]
)
def test_but_a_cell_that_holds_nan_and_null_apart_keeps_both(tw: Client, holder: Any) -> None:
    stored = stored_from_cells(tw, pa.list_(pa.float64()), lambda: holder([nan, None]))

    assert [(isnan(number), gap) for number, gap in stored] == [(True, None)] * 2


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
