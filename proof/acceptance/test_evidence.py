"""What shows how far a log had come: when a stranger has left some, and when the shard's own folder is gone."""

from frail import FrailCluster
from repairs import stop_nodes

TABLE = "kept.notes"


def append(cluster: FrailCluster, stream: str) -> None:
    cluster.run("append", TABLE, "-", "--format", "csv", "--stream", stream, stdin=f"note\n{stream}\n".encode())


def create(cluster: FrailCluster) -> str:
    cluster.start_nodes()
    cluster.run("table", "create", TABLE, "--columns", "note string")
    return str(cluster.json("status", TABLE)["tablets"][0]["shard"])


def test_a_store_with_a_strangers_marks_opens_again_with_every_row(frail: FrailCluster) -> None:
    shard = create(frail)
    append(frail, "merged")
    frail.run("checkpoint", TABLE)
    append(frail, "unmerged")
    frail.kill_nodes()
    # The stranger's shard of that name was longer, and had split.
    for name, position in ((shard, 900), (f"{shard}b", 950)):
        frail.on_object("PUT", f"shards/{shard[:3]}/marks/{name}/{position:012}")

    assert not frail.json("accept-loss", "--yes")["tables_with_holes"]
    frail.start_nodes()
    append(frail, "later")
    frail.run("checkpoint", TABLE)
    assert sorted(frail.scan(TABLE)["note"].to_pylist()) == ["later", "merged", "unmerged"]
    frail.kill_nodes()
    frail.run("verify")


def test_a_lost_shard_folder_is_refused_until_its_loss_is_accepted(frail: FrailCluster) -> None:
    shard = create(frail)
    append(frail, "lost")
    frail.run("checkpoint", TABLE)
    stop_nodes(frail)
    for key in frail.keys(f"^shards/{shard}/"):
        frail.on_object("DELETE", key)

    frail.launch_nodes()
    frail.await_status("ends at position 0, but had reached")
    frail.kill_nodes()
    frail.run("verify", expect=1)
    frail.run("accept-loss", "--yes")
    frail.start_nodes()
    frail.run("table", "create", TABLE, "--columns", "note string")
