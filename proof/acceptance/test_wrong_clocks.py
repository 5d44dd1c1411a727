"""Snapshots expire by their times, and followers start from them, so those must not come from a wrong clock."""

import shutil
import time

import pytest
import tidewater
from pyiceberg.catalog.rest import RestCatalog

from clocks import wrong_clock
from frail import FrailCluster

ERROR_S = 600


@pytest.mark.skipif(not shutil.which("faketime"), reason="faketime is not installed")
@pytest.mark.parametrize("error", [ERROR_S, -ERROR_S], ids=["ahead", "behind"])
def test_a_snapshot_has_the_stores_time_whatever_the_nodes_clock_says(frail: FrailCluster, error: int) -> None:
    frail.env |= wrong_clock(error)
    frail.start_nodes()
    began = time.time()

    with tidewater.connect(frail.env["TIDEWATER_URL"]) as tw:
        tw.create_table("clock.rows", {"id": "int64"})
        with tw.stream("clock.rows", "job") as stream:
            stream.append([{"id": 1}])
        tw.checkpoint("clock.rows")

    [snapshot] = RestCatalog("tidewater", uri=f"{frail.urls[0]}/iceberg").load_table("clock.rows").snapshots()
    assert began - ERROR_S / 2 < snapshot.timestamp_ms / 1000 < time.time() + ERROR_S / 2
