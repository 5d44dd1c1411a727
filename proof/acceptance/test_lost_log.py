"""A log that has lost its newest objects is refused, until the operator accepts the loss."""

import time

from frail import FrailCluster

TABLE = "kept.notes"


def append(cluster: FrailCluster, stream: str) -> None:
    cluster.run("append", TABLE, "-", "--format", "csv", "--stream", stream, stdin=f"note\n{stream}".encode())


def notes(cluster: FrailCluster) -> list[str]:
    return sorted(cluster.scan(TABLE)["note"].to_pylist())


def test_a_short_log_is_refused_until_its_loss_is_accepted(frail: FrailCluster) -> None:
    frail.start_nodes("--pack-interval", "1000d")
    frail.run("table", "create", TABLE, "--columns", "note string")
    append(frail, "kept")
    log = f"shards/{frail.json('status', TABLE)['tablets'][0]['shard']}/log/"
    kept = set(frail.keys(log))
    append(frail, "lost")
    time.sleep(4)  # For a heartbeat.
    frail.kill_nodes()
    for key in set(frail.keys(log)) - kept:
        frail.on_object("DELETE", key)

    frail.launch_nodes()
    frail.await_status("but had reached.*accept-loss")
    assert b"a node is running" in frail.run("accept-loss", "--yes", expect=1).stderr
    frail.kill_nodes()
    frail.run("verify", expect=1)
    frail.run("accept-loss", "--yes")
    frail.run("verify")

    frail.launch_nodes()
    frail.await_status("^healthy")
    append(frail, "later")
    frail.run("checkpoint", TABLE)
    assert notes(frail) == ["kept", "later"]
