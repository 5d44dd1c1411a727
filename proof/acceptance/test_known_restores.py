"""What is still wrong after a loss or a restore."""

import pytest

from frail import FrailCluster
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K2: nothing shows a loss since the last heartbeat")
def test_a_log_that_loses_its_end_as_every_node_dies_is_not_served_short(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    log = f"^shards/{create(frail)[0]}/log/"
    writer = Writer(frail)
    writer.append("kept")
    kept, heartbeats = set(frail.keys(log)), copy(frail, "nodes/")
    writer.append("lost")
    frail.kill_nodes()
    delete(frail, set(frail.keys(log)) - kept)
    # As if no heartbeat had been due since.
    for key, heartbeat in heartbeats.items():
        frail.on_object("PUT", key, heartbeat)

    assert frail.json("accept-loss", "--dry-run").get("tables") == [TABLE]
