"""Polars 1.33 takes Arrow's null maps for empty ones."""

from typing import Any
from uuid import uuid4

import polars
import pyarrow as pa
import pytest

from tidewater import Client

NODES = 1
TAGS = pa.map_(pa.string(), pa.string())


def test_a_null_map_stays_null(tw: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    table = tw.create_table(f"older.t{uuid4().hex}", {"tags": TAGS, "deep": pa.list_(pa.struct({"tags": TAGS}))}).name
    with tw.stream(table, "job") as out:
        out.append([{"tags": None, "deep": [{"tags": None}]}, {"tags": {"a": "b"}, "deep": None}])
    wanted, usual = tw.scan(table).to_polars(), polars.DataFrame

    def older(rows: pa.Table) -> Any:
        columns = [each.fill_null(pa.scalar([], TAGS)) if pa.types.is_map(each.type) else each for each in rows.columns]
        return usual(pa.table(columns, rows.column_names))

    monkeypatch.setattr(polars, "DataFrame", older)
    frame = tw.scan(table).to_polars()

    assert frame["tags"].null_count() == 1
    assert frame.to_dicts() == wanted.to_dicts()
