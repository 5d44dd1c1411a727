"""Rows whose values tell which batch, place and column they were sent for.

A batch's number is the time at which it was made, in microseconds. Its rows fall into parts, which deletes and
retention take whole.
"""

import threading
import time

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from history_check.parts import AGES_SECONDS, FIXED_FIELDS, PARTS, value_columns, weight_of
from history_check.record import Json

MARKS = 2**31 - 1
SCHEMA = {
    "type": "struct",
    "fields": [
        *FIXED_FIELDS,
        *({"id": 5 + n, "name": name, "required": False, "type": "long"} for n, name in enumerate("abc")),
    ],
}

_newest = 0
_numbering = threading.Lock()


def next_batch() -> int:
    global _newest
    with _numbering:
        _newest = max(_newest + 1, time.time_ns() // 1000)
        return _newest


def make(batch: int, count: int, schema: Json) -> pa.Table:
    batches, places = np.full(count, batch), np.arange(count)
    times = _times(batches, places)
    fixed = {"batch": batches, "place": places, "part": places % PARTS}
    at = pa.array(times, pa.timestamp("us", "UTC"), mask=times < 0)
    values = {name: field * MARKS + _marks(batches, places) for name, field in value_columns(schema).items()}
    return pa.table(fixed | {"at": at} | values)


def survey(rows: pa.Table) -> Json:
    """For each column, the fields whose values it holds. For each part: batch, part, rows, distinct rows, wrong values
    and the weight of the fields that have a value."""
    batches, places = rows["batch"].to_numpy(), rows["place"].to_numpy()
    times = rows["at"].cast(pa.timestamp("us", "UTC")).cast(pa.int64()).fill_null(-1).to_numpy()
    wrong = (times != _times(batches, places)).astype(np.int64) + (rows["part"].to_numpy() != places % PARTS)
    weights, columns = np.zeros(len(rows), np.int64), {}
    for name in set(rows.column_names) - {each["name"] for each in FIXED_FIELDS}:
        fields, marks = np.divmod(rows[name].fill_null(0).to_numpy(), MARKS)
        wrong += (fields != 0) & (marks != _marks(batches, places))
        weights += weight_of(fields)
        columns[name] = np.unique(fields[fields != 0]).tolist()
    seen = pa.table({"batch": batches, "part": places % PARTS, "place": places, "wrong": wrong, "weight": weights})
    totals = [("place", "count"), ("place", "count_distinct"), ("wrong", "sum"), ("weight", "sum")]
    grouped = seen.group_by(["batch", "part"], use_threads=False).aggregate(totals)
    names = ["batch", "part", *(f"{column}_{total}" for column, total in totals)]
    parts = sorted(map(list, zip(*(grouped[name].to_pylist() for name in names), strict=True)))
    return {"result": "survey", "columns": columns, "parts": parts}


def _times(batches: NDArray[np.int64], places: NDArray[np.int64]) -> NDArray[np.int64]:
    """-1 stands for null."""
    ages = np.array([-1 if age is None else age * 10**6 for age in AGES_SECONDS])[places % PARTS]
    return np.where(ages < 0, -1, batches - ages)


def _marks(batches: NDArray[np.int64], places: NDArray[np.int64]) -> NDArray[np.int64]:
    return (batches % MARKS * 48_271 + places * 0x85EBCA6B) % MARKS
