"""Faults of scans that are still open."""

from http.client import HTTPResponse, IncompleteRead

from frail import FrailCluster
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
