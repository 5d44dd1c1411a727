"""A column of every type, holding the values that encoders and readers most often get wrong."""

import math
import random
from datetime import UTC, date, datetime
from decimal import Decimal
from typing import Any
from uuid import UUID

import pyarrow as pa

Row = dict[str, Any]

POINT = pa.struct({"x": pa.float64(), "label": pa.string()})

PRIMITIVES: dict[str, tuple[pa.DataType, list[Any]]] = {
    "flag": (pa.bool_(), [False, True]),
    "small": (pa.int32(), [-(2**31), -(2**31) + 8, -1, 0, 2**31 - 1]),
    "large": (pa.int64(), [-(2**63), -(2**63) + 8, -1, 0, 2**63 - 1]),
    "single": (pa.float32(), [-math.inf, -1.5, 0.0, 2.0**127, math.nan]),
    "wide": (pa.float64(), [-1e308, 0.0, 5e-324, math.inf, math.nan]),
    "cents": (pa.decimal128(9, 2), [Decimal("-9999999.99"), Decimal("-1.28"), Decimal("0.00"), Decimal("1.28")]),
    "price": (pa.decimal128(18, 4), [Decimal("-0.0001"), Decimal("99999999999999.9999")]),
    "tally": (pa.decimal128(22, 0), [Decimal("-" + "9" * 22), Decimal(255)]),
    "huge": (pa.decimal128(38, 10), [Decimal("-" + "9" * 28 + "." + "9" * 10), Decimal("1E-10")]),
    "born": (pa.date32(), [date(1, 1, 2), date(1582, 10, 10), date(1969, 12, 31), date(9999, 12, 30)]),
    "wall": (pa.timestamp("us"), [datetime(1, 1, 2), datetime(1969, 12, 31, 23, 59, 59, 999999), datetime(9999, 1, 1)]),
    "seen": (
        pa.timestamp("us", "UTC"),
        [datetime(1900, 1, 1, 0, 0, 0, 999999, UTC), datetime(2030, 6, 1, 23, 30, tzinfo=UTC)],
    ),
    "text": (pa.string(), ["", "00501", "a/b=c %20", "søk", "z" * 40, "🌊" * 20]),
    "bytes": (pa.binary(), [b"", b"\x00", b"\x7f\x80", b"\xff" * 20]),
    "visit": (pa.uuid(), [UUID(int=1), UUID(int=2**127 + 5), UUID(int=2**128 - 1)]),
}
NESTED: dict[str, tuple[pa.DataType, list[Any]]] = {
    "tags": (pa.list_(pa.string()), [[], [None], ["a", None, ""]]),
    "grid": (pa.list_(pa.list_(pa.int32())), [[[]], [None, [1, None]], [[2], [3, 4]]]),
    "counts": (pa.map_(pa.string(), pa.int64()), [[], [("a", None)], [("a", 1), ("b", 2)]]),
    "point": (POINT, [{"x": None, "label": None}, {"x": 0.5, "label": "here"}]),
    "route": (pa.list_(POINT), [[None], [{"x": 1.0, "label": None}, {"x": 2.0, "label": "end"}]]),
    "places": (pa.map_(pa.int32(), POINT), [[(1, None)], [(2, {"x": -1.0, "label": "there"})]]),
    "page url": (pa.string(), ["/"]),
}


def schema_of(columns: dict[str, tuple[pa.DataType, list[Any]]]) -> pa.Schema:
    return pa.schema([pa.field("id", pa.int64(), nullable=False), *((name, c[0]) for name, c in columns.items())])


def rows_of(columns: dict[str, tuple[pa.DataType, list[Any]]], count: int) -> list[Row]:
    draw = random.Random(count)
    return [{"id": n} | {name: draw.choice([None, *c[1]]) for name, c in columns.items()} for n in range(count)]


def comparable(rows: pa.Table | list[Row]) -> list[Row]:
    """In order, and without the ways in which readers rightly differ: how they spell a UUID and a map."""
    listed = rows if isinstance(rows, list) else rows.to_pylist()
    return sorted(({name: _plain(name, value) for name, value in row.items()} for row in listed), key=lambda r: r["id"])


def _plain(column: str, value: Any) -> Any:
    if value is None:
        return None
    if column == "visit":
        return UUID(bytes=value) if isinstance(value, bytes) else UUID(str(value))
    if column in ("counts", "places"):
        return [tuple(entry.values()) if isinstance(entry, dict) else entry for entry in value]
    return "NaN" if isinstance(value, float) and math.isnan(value) else value
