"""Series and frames that hold Python's own objects."""

from datetime import UTC, date, datetime
from decimal import Decimal
from typing import Any
from uuid import uuid4

import pandas
import polars
import pyarrow as pa
import pytest

from tidewater import Client, TidewaterError

COLUMNS = {"id": pa.uuid(), "day": pa.date32(), "at": pa.timestamp("us"), "text": pa.string(), "big": pa.int64()}


@pytest.fixture
def table(tw: Client) -> str:
    return tw.create_table(f"objects.t{uuid4().hex}", COLUMNS).name


@pytest.mark.parametrize("series", [pandas.Series, lambda rows: polars.Series(rows, dtype=polars.Object)])
def test_a_series_of_dicts_is_stored_as_the_list_is(tw: Client, table: str, series: Any) -> None:
    rows = [
        {"at": date(2024, 1, 1), "text": Decimal("1.5")},
        {"at": datetime(2024, 1, 1, 12, 30), "text": Decimal("2.125")},
        {"at": datetime(2024, 1, 1, 12, 30, tzinfo=UTC), "text": None},
    ]
    rejected = []

    with tw.stream(table, "job", on_rejected=lambda row, _: rejected.append(row)) as stream:
        stream.append(series(rows))

    assert rejected == rows[2:]
    assert tw.scan(table, ["at", "text"]).to_arrow().to_pylist() == [
        {"at": datetime(2024, 1, 1), "text": "1.5"},
        {"at": datetime(2024, 1, 1, 12, 30), "text": "2.125"},
    ]


IDS = polars.Series([uuid4(), uuid4()], dtype=polars.Object)
VIEWS = pa.array([None, None], pa.list_view(pa.int8()))
WRONG = {
    "Polars, unknown": polars.DataFrame({"id": IDS, "other": [1, 2]}),
    "Polars, wrong kind": polars.DataFrame({"id": IDS, "day": [None, 2]}),
    "Polars, wide integers": polars.DataFrame({"day": polars.Series([1, 2], dtype=polars.Int128)}),
    "pandas, objects of the wrong kind": pandas.DataFrame({"day": pandas.Series([1, 2], dtype=object)}),
    "Arrow, wrong kind beside a view": pa.table({"day": [1, 2], "text": VIEWS}),
}


@pytest.mark.parametrize("name", WRONG)
def test_a_wrong_column_refuses_the_frame_though_rows_may_be_set_aside(tw: Client, table: str, name: str) -> None:
    with tw.stream(table, "job", on_rejected=lambda *_: None) as stream, pytest.raises(TidewaterError, match="column"):
        stream.append(WRONG[name], cursor="past")

    assert stream.cursor is None


def test_a_bad_value_among_objects_is_still_only_set_aside(tw: Client, table: str) -> None:
    frame = polars.DataFrame(
        {"id": IDS, "day": ["never", "2024-01-01"], "big": polars.Series([1 << 100, 1], dtype=polars.Int128)}
    )

    with tw.stream(table, "job", on_rejected=lambda *_: None) as stream:
        stream.append(frame)

    assert tw.scan(table, ["big"]).to_arrow().to_pylist() == [{"big": 1}]
