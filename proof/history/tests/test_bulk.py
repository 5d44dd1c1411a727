"""The floods' summaries show what the judge must see."""

import pyarrow as pa
import pytest

from history_check.load import bulk


def test_rows_in_any_order_are_summarized_as_sent() -> None:
    rows = pa.concat_tables([bulk.make(2, 300), bulk.make(1, 5)]).sort_by("at")
    assert bulk.summarize(rows) == [[1, 5, 5, 0], [2, 300, 300, 0]]


def test_a_doubled_row_shows() -> None:
    assert bulk.summarize(bulk.make(1, 3).take([0, 1, 2, 2])) == [[1, 4, 3, 0]]


@pytest.mark.parametrize("name", ["at", "kind", "text"])
def test_another_value_or_a_null_shows(name: str) -> None:
    rows = bulk.make(1, 50)
    for values in (bulk.make(2, 50)[name], pa.nulls(50, rows[name].type)):
        changed = rows.set_column(rows.column_names.index(name), name, values)
        assert bulk.summarize(changed)[0][3] > 0
