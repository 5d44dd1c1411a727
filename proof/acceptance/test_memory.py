"""Tables that are small as stored and large in memory, on a small heap."""

import json
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from harness import PATIENCE_S, DevCluster

DEPLOYED_JVM = True


@pytest.fixture
def url(tmp_path, request) -> Iterator[str]:
    """Of three nodes, or as many as its parameter says."""
    cluster = DevCluster(tmp_path, "pack-interval=1h")
    cluster.flags = ["--nodes", getattr(request, "param", 3)]
    cluster.env = {"JAVA_TOOL_OPTIONS": "-Xmx1g"}
    cluster.start()
    try:
        yield cluster.env["TIDEWATER_URL"].split(",")[0]
    finally:
        cluster.stop()


def send(url: str, body: object = None, method: str = "POST"):
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    return urllib.request.urlopen(urllib.request.Request(url, data, method=method), timeout=PATIENCE_S)


def ask(url: str, body: object = None, method: str = "POST") -> Any:
    with send(url, body, method) as answer:
        return json.load(answer)


def create(url: str, columns: int) -> str:
    ask(f"{url}/v1/tables", {"table": "ml.features", "columns": ", ".join(f"c{i} long" for i in range(columns))})
    return f"{url}/v1/tables/ml.features"


def append(table: str, rows: int) -> None:
    handle = ask(f"{table}/streams/s/open")["handle"]
    ask(f"{table}/streams/s/append?handle={handle}&offset=0", b'{"c0": 1}\n' * rows)


def test_many_scans_of_a_sparse_batch_in_the_log(url):
    table = create(url, 1000)
    append(table, 7000)

    def scan(_: int) -> int:
        with send(f"{table}/scan", {"format": "csv"}) as answer:
            time.sleep(1)
            return sum(1 for _ in answer) - 1

    with ThreadPoolExecutor(24) as readers:
        assert list(readers.map(scan, range(24))) == [7000] * 24


def test_many_readers_of_a_receipt_of_a_wide_and_often_altered_table(url):
    table = create(url, 2000)
    for column in range(30):
        ask(table, {"add_column": f"added{column}", "type": "long"}, "PATCH")
    append(table, 1)
    location = ask(f"{table}/checkpoint")["metadata_location"]
    pin = location.split("/objects/")[-1].removesuffix(".metadata.json").replace("/", "~")

    def read(reader: int) -> int:
        if reader % 20:
            return ask(f"{table}@{pin}/scan", {"count": True})["count"]
        loaded = ask(f"{url}/iceberg/v1/namespaces/ml/tables/features@{pin}", method="GET")
        return int(loaded["metadata"]["snapshots"][-1]["summary"]["total-records"])

    with ThreadPoolExecutor(400) as readers:
        assert list(readers.map(read, range(400))) == [1] * 400


@pytest.mark.parametrize("url", [1], indirect=True)
@pytest.mark.parametrize("in_lists", [False, True])
def test_a_burst_of_checkpoints_of_sparse_rows_in_many_partitions(url, in_lists):
    """Each table's rows are under 1 MB in the log, and about 50 MB once they are decoded."""
    fields = [f"c{i} long" for i in range(200)]
    columns = f"k long, v list<struct<{', '.join(fields)}>>" if in_lists else ", ".join(["k long", *fields])
    count = 100 if in_lists else 30_000
    rest: dict[str, object] = {"v": [{}] * 300} if in_lists else {}
    rows = "".join(json.dumps({"k": row % 70, **rest}) + "\n" for row in range(count)).encode()
    names = [f"ml.sparse{number}" for number in range(28)]
    for name in names:
        ask(f"{url}/v1/tables", {"table": name, "columns": columns, "partition_by": ["k"]})
        handle = ask(f"{url}/v1/tables/{name}/streams/s/open")["handle"]
        ask(f"{url}/v1/tables/{name}/streams/s/append?handle={handle}&offset=0", rows)

    with ThreadPoolExecutor(len(names)) as callers:
        list(callers.map(lambda name: ask(f"{url}/v1/tables/{name}/checkpoint"), names))

    assert [ask(f"{url}/v1/tables/{name}/scan", {"count": True})["count"] for name in names] == [count] * len(names)
