"""Rows that follow from their batch and place, so that millions can be made and checked as Arrow arrays."""

import base64
import random

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

SCHEMA = {
    "type": "struct",
    "fields": [
        {"id": 1, "name": "batch", "required": True, "type": "long"},
        {"id": 2, "name": "place", "required": True, "type": "long"},
        {"id": 3, "name": "at", "required": True, "type": "timestamptz"},
        {"id": 4, "name": "kind", "required": False, "type": "string"},
        {"id": 5, "name": "text", "required": False, "type": "string"},
    ],
}
DAY_MICROS = 86_400 * 10**6
TODAY = 20_000
LATEST_DAYS = 30

_drawn = random.Random(0)
_KINDS = pa.array([None, "view", "click", "marée"])
_TEXTS = pa.array([None, *(base64.b64encode(_drawn.randbytes(_drawn.randrange(200))).decode() for _ in range(50_000))])


def make(batch: int, count: int) -> pa.Table:
    return _rows(np.full(count, batch), np.arange(count))


def _rows(batch: NDArray[np.int64], place: NDArray[np.int64]) -> pa.Table:
    """One row in fifty is late, by up to a month."""
    mixed = (batch * 0x9E3779B1 + place * 0x85EBCA6B) % (2**31 - 1)
    day = TODAY - np.where(mixed % 50 == 0, mixed // 50 % LATEST_DAYS, 0)
    at = pa.array(day * DAY_MICROS + mixed, pa.timestamp("us", "UTC"))
    kind, text = _KINDS.take(mixed % len(_KINDS)), _TEXTS.take(mixed % len(_TEXTS))
    return pa.table({"batch": batch, "place": place, "at": at, "kind": kind, "text": text})


def summarize(rows: pa.Table) -> list[list[int]]:
    """As `rows.summarize`. The digest is the number of wrong values, so 0 for every batch that is sent."""
    expected = _rows(rows["batch"].to_numpy(), rows["place"].to_numpy())
    wrong = np.zeros(len(rows), np.int64)
    for name in ("at", "kind", "text"):
        got, wanted = rows[name].cast(expected[name].type), expected[name]
        wrong += pc.coalesce(pc.not_equal(got, wanted), pc.xor(got.is_null(), wanted.is_null())).to_numpy()
    totals = [("place", "count"), ("place", "count_distinct"), ("wrong", "sum")]
    grouped = expected.append_column("wrong", pa.array(wrong)).group_by("batch", use_threads=False).aggregate(totals)
    columns = ("batch", "place_count", "place_count_distinct", "wrong_sum")
    return sorted(map(list, zip(*(grouped[name].to_pylist() for name in columns), strict=True)))
