"""Copies of a cluster's buckets that nothing tells from the originals. The guarantees assume that none is started."""

import subprocess
from contextlib import suppress

import tidewater

from frail import FrailCluster
from harness import PATIENCE_S
from known import known, the_fault
from repairs import TABLE, create, forget_written_positions, notes, stop_nodes
from test_buckets import TWO, copy, fill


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
    forget_written_positions(frail)

    frail.start_nodes()

    found = notes(frail)
    assert "before" in found
    with the_fault():
        assert found == acknowledged


@known("N496: while no node runs, a current copy and another route to the original show the same bytes")
def test_a_stopped_cluster_is_verified_by_a_new_route_to_one_of_its_buckets(frail: FrailCluster):
    fill(frail, TWO, [TABLE])
    stop_nodes(frail)
    usual = frail.env["AWS_ENDPOINT_URL"]
    routes = f"{usual},{usual.replace('127.0.0.1', 'localhost')}"

    with frail.spawn("verify", "--endpoint", routes, stderr=subprocess.PIPE) as verify:
        errors = verify.communicate(timeout=PATIENCE_S)[1]

    with the_fault():
        assert b"is a copy, or has moved" not in errors
    assert verify.returncode == 0, errors
