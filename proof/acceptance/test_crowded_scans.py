"""However large their values and however slow their readers, scans keep to their memory and let others through."""

import base64
import json
import os
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPResponse

import pytest

from frail import FrailCluster
from harness import PATIENCE_S

READERS = 20


def fill(frail: FrailCluster, table: str, rows: int, value_bytes: int) -> None:
    frail.run("table", "create", table, "--columns", "v string")
    values = (base64.b64encode(os.urandom(value_bytes * 3 // 4)).decode() for _ in range(rows))
    frail.run("append", table, "-", "--format", "jsonl", stdin="".join(f'{{"v":"{v}"}}\n' for v in values).encode())


def begin_scan(frail: FrailCluster, table: str) -> HTTPResponse:
    url = frail.env["TIDEWATER_URL"].split(",")[0]
    return urllib.request.urlopen(f"{url}/v1/tables/{table}/scan", b"{}", PATIENCE_S)


def read_rows(response: HTTPResponse) -> list[str]:
    with response:
        return sorted(json.loads(line)["v"][:30] for line in response)


@pytest.mark.parametrize("merged", [False, True], ids=["unmerged", "merged"])
def test_many_scans_of_large_values(frail: FrailCluster, merged: bool) -> None:
    frail.heap_mib = 768
    frail.start_nodes()
    fill(frail, "big.values", 3, 15 << 20)
    if merged:
        frail.run("checkpoint", "big.values")

    with ThreadPoolExecutor(READERS) as pool:
        counts = list(pool.map(lambda _: len(set(read_rows(begin_scan(frail, "big.values")))), range(READERS)))

    assert counts == [3] * READERS
    assert frail.nodes_are_alive()


def test_readers_that_stop_block_no_other_scan_and_get_every_row_later(frail: FrailCluster) -> None:
    frail.heap_mib = 768
    frail.start_nodes()
    fill(frail, "big.rows", 10_000, 4000)
    frail.run("checkpoint", "big.rows")

    stalled = [begin_scan(frail, "big.rows") for _ in range(READERS)]

    rows = read_rows(begin_scan(frail, "big.rows"))
    assert len(set(rows)) == len(rows) == 10_000
    assert all(read_rows(response) == rows for response in stalled)
    assert frail.nodes_are_alive()
