"""A new route to a bucket that nothing tells from a copy."""

import subprocess

from frail import FrailCluster
from harness import PATIENCE_S
from known import known, the_fault
from repairs import TABLE, stop_nodes
from test_buckets import TWO, fill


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
