"""Times deletes from a large table, and bursts of checkpoints beside one, against the cluster at TIDEWATER_URL:
PYTHONPATH=python/src python python/tests/benchmark_delete.py [ROWS]
"""

import statistics
import sys
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from benchmark_since import BACKFILL_ROWS, ROWS_A_DAY, rows_from

import tidewater

TABLES = 500
ROWS_A_BURST = 2000
DELETES = 3
BURSTS = 4


def seconds(work: Callable[[], object]) -> float:
    start = time.perf_counter()
    work()
    return time.perf_counter() - start


def main(rows: int) -> None:
    with tidewater.connect() as tw, ThreadPoolExecutor(32) as threads:
        large, *small = [f"benchmark.t{uuid.uuid4().hex}" for _ in range(1 + TABLES)]
        tw.create_table(large, rows_from(0, 1), partition_by=["day"])
        with tw.stream(large, "job") as stream:
            for first in range(0, rows, BACKFILL_ROWS):
                stream.append(rows_from(first, BACKFILL_ROWS))
        tw.checkpoint(large)
        streams = list(threads.map(lambda name: tw.stream(tw.create_table(name, rows_from(0, 1)).name, "job"), small))
        batch = rows_from(0, ROWS_A_BURST)

        def burst() -> float:
            for stored in [stream.append(batch) for stream in streams]:
                stored.result()
            return seconds(partial(tw.checkpoint, small))

        for _ in range(BURSTS):
            burst()
        alone, beside = [], []
        for user in range(DELETES):
            alone += [burst() for _ in range(BURSTS)]
            deleting = threads.submit(tw.delete, large, f"user = {user}")
            beside += [took for took in (burst() for _ in range(BURSTS)) if not deleting.done()]
            deleting.result()
        for name, times in {"alone": alone, "beside a delete": beside}.items():
            print(f"a burst {name}: median {statistics.median(times):.2f} s of", *(f"{took:.2f}" for took in times))

        for where in ("id = 7", "day = '1970-01-02'", "url = '/item/1x'", "user = 77"):
            print(f"deleting where {where}: {seconds(partial(tw.delete, large, where)):.2f} s", flush=True)
        with tw.transaction(large, "job") as out:
            out.append(rows_from(0, ROWS_A_DAY))
            took = seconds(partial(out.commit, replace="day = '1970-01-01'"))
            print(f"replacing a day: {took:.2f} s")
        list(threads.map(tidewater.Stream.close, streams))
        list(threads.map(tw.drop_table, [large, *small]))


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 10**8)
