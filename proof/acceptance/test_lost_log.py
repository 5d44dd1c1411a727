"""A log that has lost its newest objects is refused, until the operator accepts the loss."""

import time

from frail import FrailCluster, StoreRequest, behave, position_in
from harness import wait_until
from repairs import await_heartbeats

TABLE = "kept.notes"


def append(cluster: FrailCluster, stream: str) -> None:
    cluster.run("append", TABLE, "-", "--format", "csv", "--stream", stream, stdin=f"note\n{stream}\n".encode())


def notes(cluster: FrailCluster) -> list[str]:
    return sorted(cluster.scan(TABLE)["note"].to_pylist())


def test_a_short_log_is_refused_until_its_loss_is_accepted(frail: FrailCluster) -> None:
    frail.start_nodes("--pack-interval", "1000d")
    frail.run("table", "create", TABLE, "--columns", "note string")
    append(frail, "kept")
    log = f"shards/{frail.json('status', TABLE)['tablets'][0]['shard']}/log/"
    kept = set(frail.keys(log))
    append(frail, "lost")
    await_heartbeats(frail)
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


def test_files_that_the_base_table_took_from_a_lost_log_are_not_swept(frail: FrailCluster) -> None:
    settings = ("--pack-interval", "1000d", "--retention", "6s", "--sweep-interval", "200ms")
    frail.start_nodes(*settings)
    frail.run("table", "create", TABLE, "--columns", "note string", "--tablets", "4")
    home, *others = (tablet["shard"] for tablet in frail.json("status", TABLE)["tablets"])
    logs = f"shards/({'|'.join(set(others) - {home})})/log/"
    kept = set(frail.keys(logs))
    streams = [f"job-{n}" for n in range(4)]
    for stream in streams:
        append(frail, stream)
    frail.run("checkpoint", TABLE)
    await_heartbeats(frail)
    frail.kill_nodes()
    for key in set(frail.keys(logs)) - kept:
        frail.on_object("DELETE", key)
    frail.run("accept-loss", "--yes")

    frail.start_nodes(*settings)
    time.sleep(2)  # For a sweep.
    assert notes(frail) == streams


def test_a_table_that_loses_all_that_a_snapshot_left_out_is_named_and_merges_on(frail: FrailCluster) -> None:
    firsts: dict[str, str] = {}

    def refuse_later_snapshots(request: StoreRequest) -> int | None:
        """The next one would follow within seconds, and leave nothing out."""
        folder = request.path.rpartition("/")[0]
        is_snapshot = request.method == "PUT" and folder.endswith("/snapshots")
        return 503 if is_snapshot and firsts.setdefault(folder, request.path) != request.path else None

    frail.proxy.mischief = refuse_later_snapshots
    frail.start_nodes("--pack-interval", "1s")
    frail.run("table", "create", TABLE, "--columns", "note string")
    append(frail, "lost")
    shard = f"shards/{frail.json('status', TABLE)['tablets'][0]['shard']}/"
    wait_until(lambda: frail.keys(f"{shard}snapshots/"), "a snapshot")
    frail.kill_nodes()
    frail.proxy.mischief = behave
    position = position_in(frail.keys(f"{shard}snapshots/")[-1])
    for key in frail.keys(f"{shard}log/"):
        if position_in(key) > position:
            frail.on_object("DELETE", key)

    assert frail.json("accept-loss", "--yes")["tables_with_holes"] == [TABLE]
    frail.start_nodes()
    frail.run("checkpoint", TABLE)
    resumed = frail.run("append", TABLE, "-", "--format", "csv", "--stream", "lost", stdin=b"note\nlost\n", expect=1)
    assert b"was stopped by accept-loss" in resumed.stderr
    append(frail, "later")
    frail.run("checkpoint", TABLE)
    assert notes(frail) == ["later"]
    frail.kill_nodes()
    found = frail.json("verify")
    assert (found["faults"], found["base_rows"], found["unpublished_rows"]) == ([], 1, 0)
