"""Rows that bring columns to a table in which some are required."""

from uuid import uuid4

import pyarrow as pa
import pytest

from tidewater import Client

NODES = 1


@pytest.mark.parametrize("bad", [[], [{"id": "none"}]])
def test_only_some_rows_need_bring_a_column(tw: Client, bad: list[dict[str, object]]) -> None:
    table = tw.create_table(f"required.t{uuid4().hex}", pa.schema([pa.field("id", pa.int64(), nullable=False)])).name
    tw.gain_columns(table)
    rejected: list[object] = []

    with tw.stream(table, "job", on_rejected=lambda row, _: rejected.append(row)) as stream:
        stream.append([{"id": 1}, *bad, {"id": 2, "country": "DE"}, {"id": 3}])

    assert rejected == bad
    assert tw.scan(table).to_arrow().to_pydict() == {"id": [1, 2, 3], "country": [None, "DE", None]}
