"""DuckDB hands filters on any Arrow source to pyarrow, whose comparisons are not its own."""

import math

import pyarrow as pa
import pytest
import read_with_duckdb


@pytest.mark.parametrize(("where", "ids"), [("d > 1", [0, 1]), ("d in (0, 1.5)", [0, 2])])
def test_the_example_keeps_rows_of_nan_and_negative_zero(where: str, ids: list[int]) -> None:
    rows = read_with_duckdb.pinned(pa.table({"id": [0, 1, 2], "d": [1.5, math.nan, -0.0]}))

    assert rows.query("rows", f"select id from rows where {where} order by id").fetchall() == [(id,) for id in ids]
