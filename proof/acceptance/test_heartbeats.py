"""Nodes start and stay one cluster on stores that keep, refuse or delay their heartbeats."""

import threading
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

from conftest import running
from frail import FrailCluster, StoreRequest, behave
from harness import answers, wait_until
from repairs import TABLE
from test_backup import refusal
from test_buckets import TWO, copy, fill


@pytest.fixture
def minio(tmp_path: Path) -> Iterator[FrailCluster]:
    yield from running(FrailCluster(tmp_path, on_minio=True))


def test_heartbeats_do_not_pile_up_in_a_versioned_bucket(minio: FrailCluster) -> None:
    bucket = f"http://127.0.0.1:{minio.proxy.store_port}/lake"
    enabled = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    urllib.request.urlopen(urllib.request.Request(f"{bucket}?versioning=", enabled, method="PUT")).close()
    beats: list[str] = []

    def count(request: StoreRequest) -> None:
        if request.method == "PUT" and "/nodes/" in request.path:
            beats.append(request.path)

    minio.proxy.mischief = count
    minio.start_nodes()
    wait_until(lambda: len(beats) >= 30, "thirty heartbeats")

    with urllib.request.urlopen(f"{bucket}?versions=&prefix=frail/nodes/") as listing:
        assert 2 <= listing.read().count(b"<Version>") < len(beats) / 2


def test_a_node_whose_heartbeat_is_refused_does_not_start(frail: FrailCluster) -> None:
    frail.proxy.mischief = lambda request: 400 if request.method == "PUT" and "/nodes/" in request.path else None
    frail.nodes = [node := frail.launch_node(0)]

    wait_until(lambda: node.poll() or answers(f"{frail.urls[0]}/readyz"), "a verdict")

    assert node.poll() == 1
    assert "the store refuses this node's heartbeat" in frail.log()


@pytest.mark.parametrize("status", [500, None])
def test_a_stopped_nodes_late_heartbeats_do_not_make_a_bucket_look_like_a_copy(
    frail: FrailCluster, status: int | None
) -> None:
    held: list[StoreRequest] = []

    def hold(request: StoreRequest) -> int | None:
        if request.method == "PUT" and "/second/" in request.path and "/nodes/" in request.path:
            held.append(request)
            return status
        return None

    def land_one_after_each_reading(request: StoreRequest) -> None:
        if request.method == "GET" and "/second/" in request.path and "/nodes/" in request.path:
            with one_at_a_time:
                if held:
                    frail.proxy.ask_store(held.pop(0))

    one_at_a_time = threading.Lock()
    frail.env["TIDEWATER_STORE"] = TWO
    del frail.urls[1]
    frail.start_nodes()
    frail.proxy.mischief = hold
    wait_until(lambda: len(held) >= 4, "four heartbeats")
    frail.proxy.mischief = behave
    frail.stop_node(0)
    frail.proxy.ask_store(held.pop(0))
    frail.proxy.mischief = land_one_after_each_reading

    node = frail.nodes[0] = frail.launch_node(0)
    wait_until(lambda: node.poll() or answers(f"{frail.urls[0]}/readyz"), "a verdict")

    assert "is a copy" not in frail.log()
    assert node.poll() is None


def test_a_third_bucket_gets_few_heartbeats_and_is_still_told_from_its_copy(
    frail: FrailCluster, elsewhere: FrailCluster
) -> None:
    beats: list[str] = []

    def count(request: StoreRequest) -> None:
        if request.method == "PUT" and "/nodes/" in request.path:
            beats.append(request.path)

    del frail.urls[1]
    frail.proxy.mischief = count
    fill(frail, f"{TWO},s3://lake/third", [TABLE])
    wait_until(lambda: sum("/second/" in path for path in beats) >= 8, "eight heartbeats")
    assert sum("/third/" in path for path in beats) <= 2

    usual = frail.env["AWS_ENDPOINT_URL"]
    frail.run("verify", "--endpoint", f"{usual},{usual},{usual.replace('127.0.0.1', 'localhost')}")
    copy(frail, "third/", "third/", elsewhere)
    mixed = f"{usual},{usual},{elsewhere.env['AWS_ENDPOINT_URL']}"
    assert "s3://lake/third/ is a copy" in refusal(frail, "verify", "--endpoint", mixed)
