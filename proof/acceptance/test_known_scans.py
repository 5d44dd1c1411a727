"""Faults of scans that are still open."""

import select
import socket
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from http.client import HTTPResponse, IncompleteRead
from socketserver import BaseRequestHandler, ThreadingTCPServer
from urllib.parse import urlsplit

import tidewater

from frail import FrailCluster
from harness import PATIENCE_S
from known import known, the_fault
from spread_fixture import start_node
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


@known("K142: a client watches only the nodes that the cluster still counts")
def test_a_scan_that_a_balancer_sends_to_a_frozen_node_is_sent_again(frail: FrailCluster) -> None:
    frozen, timed_out = threading.Event(), threading.Event()

    class Balancer(BaseRequestHandler):
        """Its first scan gets the silence of a node that froze long ago."""

        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(("127.0.0.1", urlsplit(frail.urls[0]).port)) as node:
                while True:
                    sender = select.select([self.request, node], [], [])[0][0]
                    if not (data := sender.recv(1 << 16)):
                        return
                    if b"/scan" in data.partition(b"\r\n")[0] and not frozen.is_set():
                        frozen.set()
                        timed_out.wait(PATIENCE_S)
                        return
                    (self.request if sender is node else node).sendall(data)

    start_node(frail)
    frail.env["TIDEWATER_URL"] = frail.urls[0]
    fill(frail, "big.values", 3, 1 << 20)
    with ThreadingTCPServer(("127.0.0.1", 0), Balancer) as balancer, ThreadPoolExecutor() as threads:
        balancer.daemon_threads = True
        threads.submit(balancer.serve_forever)
        try:
            with tidewater.connect(f"http://127.0.0.1:{balancer.server_address[1]}") as client:
                scan = threads.submit(lambda: client.scan("big.values").to_arrow().num_rows)
                assert frozen.wait(PATIENCE_S)
                ended = wait([scan], timeout=15).done
                timed_out.set()
                assert scan.result(PATIENCE_S) == 3
        finally:
            balancer.shutdown()

    with the_fault():
        assert ended
