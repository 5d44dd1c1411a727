"""Faults of scans that are still open."""

import re
import threading
import urllib.request
from contextlib import ExitStack, closing
from http.client import HTTPConnection, HTTPResponse, IncompleteRead

from frail import FrailCluster, StoreRequest
from harness import wait_until
from known import known, the_fault
from test_crowded_scans import begin_scan, fill


def count_rows(response: HTTPResponse) -> int | None:
    with response:
        try:
            return response.read().count(b"\n")
        except (IncompleteRead, ConnectionError):
            return None


@known("K24: paused readers that fill the memory are cut off")
def test_plain_readers_that_pause_get_every_row(frail: FrailCluster) -> None:
    frail.heap_mib = 768
    frail.start_nodes()
    fill(frail, "big.values", 3, 15 << 20)
    frail.run("checkpoint", "big.values")

    # Each keeps most of a value, and together they may keep 144 MiB. The later ones begin only once there is room.
    paused = [begin_scan(frail, "big.values") for _ in range(24)]

    counts = [count_rows(response) for response in paused]
    with the_fault():
        assert None not in counts
    assert counts == [3] * len(paused)


@known("A scan that waits for the store keeps its memory after its client has gone")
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
        try:
            rows = count_rows(urllib.request.urlopen(f"{frail.urls[0]}/v1/tables/big.sound/scan", b"{}", 5))
            stalled = False
        except TimeoutError:
            stalled = True
    finally:
        over.set()

    with the_fault():
        assert not stalled
    assert rows == 10_000
