"""However large their values and however slow their readers, scans keep to their memory and let others through."""

import base64
import json
import os
import re
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from http.client import HTTPConnection, HTTPResponse

import pytest

from frail import FrailCluster, StoreRequest
from harness import PATIENCE_S, wait_until

DEPLOYED_JVM = True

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


def test_abandoned_scans_of_silent_files_hold_up_no_other(frail: FrailCluster) -> None:
    frail.heap_mib = 768
    frail.urls = frail.urls[:1]
    frail.start_nodes()
    fill(frail, "big.silent", 10_000, 4000)
    frail.run("checkpoint", "big.silent")
    folder = frail.keys("parquet$")[0].rpartition("/")[0]
    fill(frail, "big.sound", 10_000, 4000)
    frail.run("checkpoint", "big.sound")
    frail.kill_nodes()
    frail.start_nodes()
    held: list[int] = []
    over = threading.Event()

    def hold_columns(request: StoreRequest) -> None:
        span = re.fullmatch(r"bytes=(\d+)-(\d+)", request.headers.get("range", ""))
        if span and folder in request.path and (size := int(span[2]) - int(span[1])) > 600_000:
            held.append(size)
            over.wait()

    frail.proxy.mischief = hold_columns
    try:
        with ExitStack() as clients:
            for _ in range(20):
                client = clients.enter_context(closing(HTTPConnection(frail.urls[0].removeprefix("http://"))))
                client.request("POST", "/v1/tables/big.silent/scan", b"{}")
            # Large scans share 144 MiB, and the node waits at least 30 s for each of these reads.
            wait_until(lambda: sum(held) > 136 << 20, "the scans to fill their memory")
        rows = read_rows(urllib.request.urlopen(f"{frail.urls[0]}/v1/tables/big.sound/scan", b"{}", 5))
    finally:
        over.set()

    assert len(rows) == 10_000
