"""A log leaves a slow bucket, and every command that reads logs follows it."""

import time

from frail import FrailCluster, StoreRequest, behave
from harness import wait_until
from repairs import NO_PACKS, Writer, create, notes, stop_nodes
from test_backup import NEW, TWO, VAULT, keys, on_key, serve


def test_verify_backup_restore_and_accept_loss_follow_a_log_to_another_bucket(frail: FrailCluster):
    frail.env["TIDEWATER_STORE"] = TWO
    frail.start_nodes(*NO_PACKS)
    (shard,) = create(frail)
    first, other = ("frail", "second") if int(shard) % 2 == 0 else ("second", "frail")
    moved = f"shards/{shard}/in-{1 - int(shard) % 2}/"
    writer = Writer(frail)

    def slow_down_the_first(request: StoreRequest) -> None:
        if request.method == "PUT" and request.path.startswith(f"/lake/{first}/"):
            time.sleep(2)

    def has_moved() -> bool:
        writer.append("kept")
        return bool(keys(frail, f"{other}/{moved}snapshots/"))

    frail.proxy.mischief = slow_down_the_first
    wait_until(has_moved, "the log to move")
    writer.append("kept")
    kept = ["kept"] * writer.offset
    whole = keys(frail, f"{other}/{moved}log/")
    writer.append("lost")
    writer.append("lost")
    frail.kill_nodes()
    frail.proxy.mischief = behave

    assert frail.json("verify")["faults"] == []
    frail.run("backup", "--to", VAULT)
    on_key(frail, "DELETE", min(set(keys(frail, f"{other}/{moved}log/")) - set(whole)))
    assert f"{moved}log/" in frail.run("verify", expect=1).stdout.decode()
    frail.run("accept-loss", "--yes")
    serve(frail, TWO)
    assert notes(frail) == kept
    stop_nodes(frail)

    frail.run("restore", "--from", VAULT, "--store", NEW)
    serve(frail, NEW)
    assert notes(frail) == [*kept, "lost", "lost"]
