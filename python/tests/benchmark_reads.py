"""Times a receipt's reads against pyarrow's and DuckDB's own on the same files. CPU counts this process and the nodes.

usage: PYTHONPATH=src python tests/benchmark_reads.py NODE_PID..., with the variables that `tidewater dev` prints
"""

import json
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit
from urllib.request import urlopen

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq

import tidewater

QUERY = "select origin, avg(delay) from flights where day = 100 group by origin"


def flights(rows: int) -> pa.Table:
    random = np.random.default_rng(1)

    def words(count: int, length: int) -> pa.Array:
        return pa.array([random.bytes(length).hex() for _ in range(count)]).take(random.zipf(1.3, rows) % count)

    numbers = {f"minutes{n}": random.integers(0, 1440, rows, np.int32) for n in range(5)}
    texts = {"carrier": words(16, 1), "origin": words(300, 2), "destination": words(300, 2), "plane": words(4000, 3)}
    return pa.table({"day": np.arange(rows) // 10_000, "delay": random.normal(9, 30, rows).round()} | numbers | texts)


def wide() -> pa.Table:
    random = np.random.default_rng(1)
    return pa.table({f"c{n}": random.integers(0, 1000, 10_000) for n in range(1000)})


def nodes_cpu() -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in sys.argv[1:]]
    return sum(int(each[11]) + int(each[12]) for each in fields) / os.sysconf("SC_CLK_TCK")


def measure(name: str, read: Callable[[], Any]) -> None:
    for seconds in (2, 3):  # The first round warms up.
        walls: list[float] = []
        own, nodes = time.process_time(), nodes_cpu()
        while sum(walls) < seconds:
            began = time.perf_counter()
            read()
            walls.append(time.perf_counter() - began)
    own, nodes = 1e3 * (time.process_time() - own) / len(walls), 1e3 * (nodes_cpu() - nodes) / len(walls)
    print(f"{name:32} {1e3 * statistics.median(walls):8.1f} {own:8.1f} {nodes:8.1f} {own + nodes:8.1f}", flush=True)


def compare(name: str, rows: pa.Table, files: int) -> None:
    tw, table = tidewater.connect(), f"reads.{name}"
    if table not in tw.list_tables():
        with tw.stream(tw.create_table(table, rows).name, "job") as stream:
            for batch in rows.to_batches(rows.num_rows // files):
                stream.append(batch)
                tw.checkpoint(table)
        time.sleep(8)  # For maintenance, and until the node no longer holds the files.
    receipt, endpoint = tw.checkpoint(table), os.environ["AWS_ENDPOINT_URL"]
    url = f"{os.environ['TIDEWATER_URL'].split(',')[0]}/v1/tables/{receipt.pinned_name}/scan"
    with urlopen(url, b'{"format": "files"}') as lines:
        sizes = {urlsplit(file["url"]).path[1:]: file["size_bytes"] for file in map(json.loads, lines) if "url" in file}
    store = pyarrow.fs.S3FileSystem(endpoint_override=endpoint, region="us-east-1")
    print(f"{name}: {len(sizes)} files, {sum(sizes.values()) / 1e6:.1f} MB. In ms: wall, client, nodes, both")
    measure("pyarrow", lambda: pq.read_table(list(sizes), filesystem=store))
    for source in ("store", "node", "off"):
        with tidewater.connect(files=source) as client:
            measure(f"files={source}", client.checkpoint(table).to_arrow)
    if rows.num_rows > 1_000_000:
        with tempfile.TemporaryDirectory() as folder:
            for number, path in enumerate(sizes):
                Path(folder, f"{number}.parquet").write_bytes(store.open_input_file(path).read())
            local = f"{folder}/*.parquet"
            measure("DuckDB, local files", lambda: duckdb.read_parquet(local).query("flights", QUERY).fetchall())
        relation = receipt.to_duckdb()
        measure("to_duckdb, first query", lambda: receipt.to_duckdb().query("flights", QUERY).fetchall())
        measure("to_duckdb, a later one", lambda: relation.query("flights", QUERY).fetchall())


if __name__ == "__main__":
    compare("flights", flights(3_000_000), 12)
    compare("small", flights(3000), 1)
    compare("wide", wide(), 1)
