"""Nodes' clocks may be wrong by any amount."""

import shutil
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
import tidewater
from pyiceberg.catalog.rest import RestCatalog

from clocks import wrong_clock
from conftest import on_minio, running
from frail import FrailCluster

ERROR_S = 600
DAY_S = 86_400

pytestmark = pytest.mark.skipif(not shutil.which("faketime"), reason="faketime is not installed")


@pytest.mark.parametrize("error", [ERROR_S, -ERROR_S], ids=["ahead", "behind"])
def test_a_snapshot_has_the_stores_time_whatever_the_nodes_clock_says(frail: FrailCluster, error: int) -> None:
    """Snapshots expire by their times, and followers start from them."""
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


@pytest.mark.parametrize("error", [DAY_S, -DAY_S], ids=["ahead", "behind"])
def test_nodes_work_on_a_store_that_refuses_signatures_with_their_time(tmp_path: Path, error: int) -> None:
    minio = on_minio(tmp_path)
    minio.env |= wrong_clock(error)

    with contextmanager(running)(minio), tidewater.connect(minio.env["TIDEWATER_URL"]) as tw:
        tw.create_table("clock.rows", {"id": "int64"})
        with tw.stream("clock.rows", "job") as stream:
            stream.append([{"id": 1}])

        assert tw.checkpoint("clock.rows").to_arrow().to_pylist() == [{"id": 1}]
