"""Copies of a cluster's buckets that nothing tells from the originals. The guarantees assume that none is started."""

from contextlib import suppress

import tidewater

from frail import FrailCluster
from known import known, the_fault
from repairs import TABLE, create, forget_landmarks, notes, stop_nodes
from test_buckets import copy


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
    forget_landmarks(frail)

    frail.start_nodes()

    found = notes(frail)
    assert "before" in found
    with the_fault():
        assert found == acknowledged
