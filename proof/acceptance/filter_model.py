"""A table whose files each invite a reader to prune wrongly, and what plain comparisons say that a filter finds."""

import operator
from collections.abc import Iterator
from decimal import Decimal
from typing import Any, NamedTuple
from uuid import UUID

import pyarrow as pa

from edge_rows import PRIMITIVES, Row

COMPARISONS = {"<": operator.lt, "=": operator.eq, ">=": operator.ge}

AMOUNTS = [Decimal("-3.00"), Decimal("-1.50"), Decimal("7.25"), Decimal("900.00")]
EARLY: dict[str, tuple[pa.DataType, list[Any]]] = PRIMITIVES | {
    # Readers differ on where NaN sorts, so it has a test of its own.
    "single": (pa.float32(), [-1.5, -0.0, 0.0, 2.0**100]),
    "wide": (pa.float64(), [0.0, 5e-324, 1e308]),
    "loss": (pa.float64(), [-1e308, -0.0]),
    "visit": (pa.uuid(), [UUID(int=1), UUID(int=2**126), UUID(int=2**127 + 5), UUID(int=2**128 - 1)]),
    "debt": (pa.decimal128(38, 2), AMOUNTS[:2]),
    "grown": (pa.int32(), [-7, 0, 9]),
    "ratio": (pa.float32(), [-0.5, 0.25]),
}
LATE = {"late_wide": (pa.decimal128(38, 2), AMOUNTS), "late_narrow": (pa.decimal128(9, 2), AMOUNTS)}
ADDED = {"added": (pa.decimal128(38, 2), AMOUNTS)}
WIDENED = {"grown": "long", "ratio": "double"}
COLUMNS = EARLY | LATE | ADDED
NESTED = ("single", "visit", "debt")

SCHEMA = pa.schema(
    {"id": pa.int64()}
    | {name: kind for name, (kind, _) in EARLY.items()}
    | {"inner": pa.struct({name: EARLY[name][0] for name in NESTED})}
    | {f"filler{n}": pa.int32() for n in range(100)}
    | {name: kind for name, (kind, _) in LATE.items()}
)
ROWS_IN_A_FILE = 40


class Filter(NamedTuple):
    path: str
    comparison: str
    value: Any

    def finds(self, rows: list[Row]) -> list[int]:
        compare = COMPARISONS[self.comparison]
        return [row["id"] for row in rows if (held := at(row, self.path)) is not None and compare(held, self.value)]


def at(row: Row, path: str) -> Any:
    return row["inner"][path.removeprefix("inner.")] if "." in path else row.get(path)


def paths() -> list[str]:
    return [*COLUMNS, *(f"inner.{name}" for name in NESTED)]


def filters() -> Iterator[Filter]:
    for path in paths():
        for value in COLUMNS[path.removeprefix("inner.")][1]:
            yield from (Filter(path, comparison, value) for comparison in COMPARISONS)


def file_of(number: int, columns: dict[str, tuple[pa.DataType, list[Any]]]) -> list[Row]:
    """The first files repeat one value of each column, and so have a dictionary. Later ones have each value once."""
    rows = []
    for n in range(ROWS_IN_A_FILE if number < 4 else 6):
        row = {name: values[(number if number < 4 else n) % len(values)] for name, (_, values) in columns.items()}
        rows.append(row | {"id": number * ROWS_IN_A_FILE + n, "inner": {name: row[name] for name in NESTED}})
    return rows
