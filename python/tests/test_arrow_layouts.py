"""Arrow columns that are laid out in rarer ways."""

from collections.abc import Callable
from datetime import datetime
from typing import Any
from uuid import uuid4

import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from tidewater import Client, TidewaterError
from tidewater._values._frames import sliceable

NODES = 1
TIMES = pa.array([1000, 1001], pa.timestamp("ns"))


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"layouts.t{uuid4().hex}", {"at": pa.timestamp("us")}).name


@pytest.mark.parametrize(
    "column",
    [pc.run_end_encode(TIMES), pa.UnionArray.from_sparse(pa.array([0, 0], pa.int8()), [TIMES])],
    ids=["run ends", "union"],
)
def test_a_layout_that_no_column_takes_is_named_even_if_it_has_nanoseconds(
    tw: Client, table: str, column: pa.Array
) -> None:
    with tw.stream(table, "job") as stream, pytest.raises(TidewaterError, match=r'column "at".*bad_rows'):
        stream.append(pa.table({"at": column}))


@pytest.mark.parametrize("times", [TIMES, TIMES.dictionary_encode()], ids=["plain", "dictionary"])
def test_an_extension_type_does_not_hide_nanoseconds(tw: Client, table: str, times: pa.Array) -> None:
    rejected = []

    with tw.stream(table, "job", on_rejected=lambda _, why: rejected.append(str(why))) as stream:
        stream.append(pa.table({"at": pa.opaque(times.type, "tick", "shop").wrap_array(times)}))

    assert [why.partition(",")[0] for why in rejected] == ["row 2"]
    assert tw.scan(table).to_arrow()["at"].to_pylist() == [datetime(1970, 1, 1, microsecond=1)]


def test_nor_does_one_inside_another(tw: Client) -> None:
    table = tw.create_table(f"layouts.t{uuid4().hex}", {"at": pa.list_(pa.timestamp("us"))}).name
    lists = pa.ListArray.from_arrays([0, 1, 2], pa.opaque(TIMES.type, "tick", "shop").wrap_array(TIMES))
    rejected = []

    with tw.stream(table, "job", on_rejected=lambda _, why: rejected.append(str(why))) as stream:
        stream.append(pa.table({"at": pa.opaque(lists.type, "ticks", "shop").wrap_array(lists)}))

    assert [why.partition(",")[0] for why in rejected] == ["row 2"]
    assert tw.scan(table).to_arrow()["at"].to_pylist() == [[datetime(1970, 1, 1, microsecond=1)]]


@pytest.mark.parametrize("give", [list, iter])
def test_nor_does_a_polars_series_that_is_one_value(tw: Client, give: Callable[[Any], Any]) -> None:
    table = tw.create_table(f"layouts.t{uuid4().hex}", {"at": pa.list_(pa.timestamp("us"))}).name
    rejected = []

    with tw.stream(table, "job", on_rejected=lambda _, why: rejected.append(str(why))) as stream:
        stream.append(give([{"at": pl.Series(TIMES[:1])}, {"at": pl.Series(TIMES)}]))

    assert [why.partition(",")[0] for why in rejected] == ["row 2"]
    assert tw.scan(table).to_arrow()["at"].to_pylist() == [[datetime(1970, 1, 1, microsecond=1)]]


@pytest.mark.parametrize("nested", [False, True])
def test_a_dictionary_that_decodes_to_over_2_gib_keeps_its_values(nested: bool) -> None:
    value = "x" * (1 << 20)
    column = pa.DictionaryArray.from_arrays(pa.array([0] * 2050, pa.int32()), [value])

    decoded = sliceable(pa.table({"v": pa.StructArray.from_arrays([column], ["a"]) if nested else column}))

    assert decoded is not None
    decoded.validate()
    assert decoded["v"][-1].as_py() == ({"a": value} if nested else value)
