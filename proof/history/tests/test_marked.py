"""The surveys of tables that lose rows and columns show what the judge must see."""

import pyarrow as pa
import pytest

from history_check.load.pruning import marked

BATCH = 1_700_000_000_000_000
ROWS = marked.make(BATCH, 6, marked.SCHEMA)
WEIGHT = 5**3 + 6**3 + 7**3


def test_rows_in_any_order_are_surveyed_by_part() -> None:
    found = marked.survey(ROWS.take([5, 0, 3, 1, 4]))
    assert found["columns"] == {"a": [5], "b": [6], "c": [7]}
    assert found["parts"] == [[BATCH, part, rows, rows, 0, rows * WEIGHT] for part, rows in [(0, 2), (1, 2), (3, 1)]]


def test_a_doubled_row_shows() -> None:
    assert marked.survey(ROWS.take([0, 0]))["parts"][0][2:4] == [2, 1]


def test_swapped_columns_show() -> None:
    assert marked.survey(ROWS.rename_columns({"a": "b", "b": "a"}))["columns"] == {"a": [6], "b": [5], "c": [7]}


@pytest.mark.parametrize("name", ["part", "at", "a"])
def test_another_rows_value_shows(name: str) -> None:
    changed = ROWS.set_column(ROWS.column_names.index(name), name, ROWS[name].take([1, 2, 3, 4, 5, 0]))
    assert all(part[4] for part in marked.survey(changed)["parts"])


def test_a_lost_value_shows() -> None:
    changed = ROWS.set_column(ROWS.column_names.index("a"), "a", pa.nulls(6, pa.int64()))
    assert marked.survey(changed)["parts"][3][5] == WEIGHT - 5**3
