"""Times reads of the new rows as a table grows, against the cluster at TIDEWATER_URL:
PYTHONPATH=python/src python python/tests/benchmark_since.py [ROWS...]
"""

import statistics
import sys
import time
import uuid

import polars as pl

import tidewater

NEW_ROWS = 1000
# Enough for several rounds of maintenance to come between a position and its read.
RUNS = 50
BACKFILL_ROWS = 500_000
ROWS_A_DAY = 1_000_000


def rows_from(first: int, count: int) -> pl.DataFrame:
    return pl.select(id=pl.int_range(first, first + count)).with_columns(
        day=(pl.col("id") // ROWS_A_DAY).cast(pl.Int32).cast(pl.Date),
        user=(pl.col("id").hash() % 100_000).cast(pl.Int64),
        url=pl.format("/item/{}", pl.col("id").hash(1) % 5000),
    )


def read(scan: tidewater.Scan, first: int, end: int) -> float:
    """Checks the rows, and gives the milliseconds that they took."""
    start = time.perf_counter()
    parts = [(batch.num_rows, int(pl.Series(batch["id"]).sum())) for batch in scan]
    took = time.perf_counter() - start
    assert sum(rows for rows, _ in parts) == end - first
    assert sum(total for _, total in parts) == (first + end - 1) * (end - first) // 2
    return 1000 * took


def main(sizes: list[int]) -> None:
    with tidewater.connect() as tw:
        table = tw.create_table(f"benchmark.t{uuid.uuid4().hex}", rows_from(0, 1), partition_by=["day"]).name
        with tw.stream(table, "job") as stream:
            for size in sizes:
                for first in range(stream.next_offset, size, BACKFILL_ROWS):
                    stream.append(rows_from(first, BACKFILL_ROWS))
                start = end = stream.flush()
                oldest = receipt = tw.checkpoint(table)
                times = []
                for _ in range(RUNS):
                    first, end = end, stream.append(rows_from(end, NEW_ROWS)).result()
                    earlier, receipt = receipt, tw.checkpoint(table)
                    times.append(read(receipt.scan(since=earlier.position), first, end))
                print(
                    f"{start:13,} rows: {NEW_ROWS:,} new in {statistics.median(times):.0f} ms",
                    f"(worst {max(times):.0f}),",
                    f"{end - start:,} new in {read(receipt.scan(since=oldest.position), start, end):.0f} ms,",
                    f"all in {read(receipt.scan(), 0, end):,.0f} ms",
                    flush=True,
                )
        tw.drop_table(table)


if __name__ == "__main__":
    main([int(word) for word in sys.argv[1:]] or [10**6, 10**7, 10**8])
