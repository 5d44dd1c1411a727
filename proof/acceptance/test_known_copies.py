"""Copies of a cluster's buckets that nothing tells from the originals. The guarantees assume that none is started."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
import tidewater

from frail import FrailCluster
from known import known, the_fault
from repairs import TABLE, create, notes, stop_nodes
from test_buckets import TWO, assert_refused, copy, fill


@pytest.fixture
def elsewhere(tmp_path: Path) -> Iterator[FrailCluster]:
    """A second store, with a bucket of the same name."""
    other = FrailCluster(tmp_path / "elsewhere", on_minio=False)
    other.directory.mkdir()
    try:
        other.start()
        yield other
    finally:
        other.stop()


@known("N2: to a client, the copy is the cluster restarted")
def test_a_client_sends_no_rows_to_a_copy_at_the_originals_addresses(frail: FrailCluster, elsewhere: FrailCluster):
    frail.start_nodes()
    create(frail)
    acknowledged = ["before"]
    with suppress(tidewater.TidewaterError), tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        with client.stream(TABLE, "job") as stream:
            stream.append([{"note": "before"}])
            stream.flush()
            stop_nodes(frail)
            copy(frail, "frail/", "frail/", elsewhere)
            frail.start_nodes("--endpoint", elsewhere.env["AWS_ENDPOINT_URL"])
            stream.append([{"note": "during the drill"}])
        acknowledged.append("during the drill")
    stop_nodes(frail)

    frail.start_nodes()

    found = notes(frail)
    assert "before" in found
    with the_fault():
        assert found == acknowledged


@known("N2: only a running node's heartbeats show a copy")
def test_a_stopped_cluster_does_not_start_on_one_original_and_one_copy(frail: FrailCluster, elsewhere: FrailCluster):
    fill(frail, TWO)
    stop_nodes(frail)
    copy(frail, "second/", "second/", elsewhere)
    frail.env["TIDEWATER_ENDPOINT"] = ",".join(each.env["AWS_ENDPOINT_URL"] for each in (frail, elsewhere))

    started = frail.log().count("Listening at")

    try:
        assert_refused(frail, TWO, "is a copy")
    finally:
        with the_fault():
            assert frail.log().count("Listening at") == started
