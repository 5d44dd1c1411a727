"""Nodes' clocks may be wrong by any amount."""

import json
import shutil
import time
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

import pytest
import tidewater
from pyiceberg.catalog.rest import RestCatalog

from clocks import wrong_clock
from conftest import on_minio, running
from frail import FrailCluster, StoreRequest
from harness import PATIENCE_S

ERROR_S = 600
DAY_S = 86_400
KEPT_S = 5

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


def test_a_fast_clock_does_not_pass_off_a_held_up_post_as_new(frail: FrailCluster) -> None:
    """By then the key of a copy that another node took may have been forgotten."""
    del frail.urls[1]
    frail.env |= wrong_clock(ERROR_S)
    frail.start_nodes(f"--key-retention={KEPT_S}s")
    frail.run("table", "create", "clock.rows", "--columns", "note string")
    uploads: list[float] = []

    def hold_the_pack(request: StoreRequest) -> None:
        if request.uploads("rows.pack"):
            uploads.append(time.monotonic())
            time.sleep(max(0, uploads[0] + KEPT_S + 2 - time.monotonic()))

    frail.proxy.mischief = hold_the_pack
    body = json.dumps([{"note": f"{row:0100}"} for row in range(20_000)]).encode()
    post = urllib.request.Request(f"{frail.urls[0]}/v1/tables/clock.rows/rows", body, {"Idempotency-Key": "key"})

    with pytest.raises(urllib.error.HTTPError) as refusal:
        urllib.request.urlopen(post, timeout=PATIENCE_S)

    assert json.load(refusal.value)["code"] == "commit_forgotten"
    assert frail.count("clock.rows") == 0
