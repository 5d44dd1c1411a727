"""`import pyspark.pandas` sets a variable that makes Arrow drop the zone of each `datetime`."""

from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any
from uuid import uuid4
from zoneinfo import ZoneInfo

import pandas
import polars
import pyarrow as pa
import pytest

from tidewater import Client

NODES = 1
INSTANT = pa.timestamp("us", "UTC")
COLUMNS = {
    "at": INSTANT,
    "times": pa.list_(INSTANT),
    "named": pa.map_(pa.string(), INSTANT),
    "event": pa.struct({"at": INSTANT, "local": pa.timestamp("us")}),
}
LOCAL = datetime(2026, 7, 1, 12)
TIMES = [
    LOCAL.replace(tzinfo=ZoneInfo("America/New_York")),
    datetime.fromisoformat("2026-07-01T12:00+05:30"),
    datetime(2026, 11, 1, 1, 30, fold=1, tzinfo=ZoneInfo("America/New_York")),
    None,
]
FORMS: dict[str, Callable[[list[dict[str, Any]]], Any]] = {
    "dicts": list,
    "a generator": iter,
    "pandas": lambda rows: pandas.DataFrame(rows, dtype=object),
    "a Series": pandas.Series,
    "Polars": lambda rows: polars.Series(rows, dtype=polars.Object),
}


def row(at: datetime | None) -> dict[str, Any]:
    return {"at": at, "times": [at], "named": {"a": at}, "event": {"at": at, "local": LOCAL}}


@pytest.mark.parametrize("form", FORMS)
def test_times_stay_the_same_instants(tw: Client, monkeypatch: pytest.MonkeyPatch, form: str) -> None:
    table = tw.create_table(f"zones.t{uuid4().hex}", COLUMNS).name

    with tw.stream(table, "job") as stream:
        monkeypatch.setenv("PYARROW_IGNORE_TIMEZONE", "1")
        stream.append(FORMS[form]([row(at) for at in TIMES]))

    stored = tw.scan(table).to_arrow().to_pylist(maps_as_pydicts="strict")
    assert stored == [row(at and at.astimezone(UTC)) for at in TIMES]
