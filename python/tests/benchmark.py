"""Times the client against the cluster at TIDEWATER_URL: PYTHONPATH=python/src python python/tests/benchmark.py

Words on the command line choose the lines whose names hold one of them.
"""

import random
import sys
import time
import uuid
from collections.abc import Callable
from typing import Any

import polars as pl
import pyarrow as pa

import tidewater

# The rows in a batch, and how many batches are appended: from a frame, and from dicts.
SIZES = [
    (1, 20_000, 20_000),
    (13, 10_000, 10_000),
    (100, 1000, 1000),
    (1000, 1000, 500),
    (10_000, 300, 50),
    (100_000, 50, 5),
]


def rows_of(count: int) -> pa.Table:
    """Ten columns, and about 200 bytes a row."""
    numbers = {f"n{column}": range(column, column + count) for column in range(6)}
    texts = {f"s{column}": [uuid.uuid4().hex for _ in range(count)] for column in range(4)}
    return pa.table(numbers | texts)


def with_bad_rows(rows: pa.Table) -> list[dict[str, Any]]:
    dicts: list[dict[str, Any]] = rows.to_pylist()
    for row in random.sample(dicts, len(dicts) // 100):
        row[f"n{random.randrange(6)}"] = random.choice(["oops", 1.5, 2**70, [1]])
    return dicts


INPUTS: dict[str, Callable[[pa.Table], Any]] = {
    "dicts": pa.Table.to_pylist,
    "dicts, 1% bad": with_bad_rows,
    "dicts to convert": lambda rows: [row | {"n0": str(row["n0"])} for row in rows.to_pylist()],
    "Arrow": lambda rows: rows,
    "Arrow to convert": lambda rows: rows.set_column(0, "n0", rows["n0"].cast(pa.string())),
    "pandas": lambda rows: rows.to_pandas(),
    "Polars": pl.DataFrame,
}


WIDE = pa.schema({f"c{column}": pa.int64() for column in range(1000)})
ON_A_WIDE_TABLE: dict[str, tuple[Callable[[], Any], int]] = {
    "wide, one field of a dict:": (lambda: [{"c0": 1}], 1000),
    "wide, one field to convert:": (lambda: [{"c0": "1"}], 300),
    "wide, a whole dict:": (lambda: [dict.fromkeys(WIDE.names, 1)], 300),
    "wide, 10,000 rows of Arrow:": (lambda: pa.table([pa.array(range(10_000))] * len(WIDE), schema=WIDE), 5),
}


def measure(tw: tidewater.Client, name: str, rows: Any, schema: pa.Schema, calls: int) -> None:
    table, rejected = tw.create_table(f"benchmark.t{uuid.uuid4().hex}", schema).name, list[Any]()
    with tw.stream(table, "job", on_rejected=lambda row, _: rejected.append(row)) as stream:
        wall, cpu = time.perf_counter(), time.process_time()
        for _ in range(calls):
            stream.append(rows)
    wall, cpu = time.perf_counter() - wall, time.process_time() - cpu
    assert tw.scan(table).count() + len(rejected) == calls * len(rows)
    assert len(rejected) == (calls * (len(rows) // 100) if "bad" in name else 0)
    print(f"{name:36} {1000 * cpu / calls:8.3f} ms of CPU a call {calls * len(rows) / wall:12,.0f} rows/s", flush=True)
    tw.drop_table(table)


def main(words: list[str]) -> None:
    with tidewater.connect() as tw:
        for count, frames, dicts in SIZES:
            arrow = rows_of(count)
            for kind, make in INPUTS.items():
                name = f"{count:,} rows of {kind}:"
                if not words or any(word in name for word in words):
                    measure(tw, name, make(arrow), arrow.schema, dicts if "dicts" in kind else frames)
        for name, (rows, calls) in ON_A_WIDE_TABLE.items():
            if not words or any(word in name for word in words):
                measure(tw, name, rows(), WIDE, calls)


if __name__ == "__main__":
    main(sys.argv[1:])
