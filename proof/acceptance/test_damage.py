"""A damaged, missing or newer object is named and never read as rows, and a store that cannot fence is refused."""

import re
import shutil
from collections.abc import Callable

import pytest
import tidewater

from frail import FrailCluster, StoreRequest
from harness import PATIENCE_S, wait_until

TABLE = "kept.notes"
NOTES = [f"note {n}" for n in range(100)]
NEVER_PACK = ("--pack-interval", "1000d")

Damage = Callable[[FrailCluster, str], object]


def flip_a_bit(cluster: FrailCluster, key: str) -> None:
    stored = bytearray(cluster.on_object("GET", key))
    stored[len(stored) // 2] ^= 1
    cluster.on_object("PUT", key, bytes(stored))


def remove(cluster: FrailCluster, key: str) -> None:
    cluster.on_object("DELETE", key)


def raise_the_version(cluster: FrailCluster, key: str) -> None:
    stored = cluster.on_object("GET", key)
    cluster.on_object("PUT", key, stored[:3] + b"\x06" + stored[4:])


def write_notes(cluster: FrailCluster) -> str:
    """Gives the table's shard."""
    cluster.run("table", "create", TABLE, "--columns", "note string")
    cluster.run("append", TABLE, "-", "--format", "csv", stdin="\n".join(["note", *NOTES, ""]).encode())
    return cluster.json("status", TABLE)["tablets"][0]["shard"]


def restart_with(cluster: FrailCluster, damage: Damage, key: str) -> Callable[[], object]:
    """Kills the nodes and empties their disks first. Gives a way to put the object back."""
    cluster.kill_nodes()
    for cache in cluster.directory.glob("*/packs"):
        shutil.rmtree(cache)
    sound = cluster.on_object("GET", key)
    damage(cluster, key)
    cluster.launch_nodes()
    return lambda: cluster.on_object("PUT", key, sound)


def every_note_comes_back(cluster: FrailCluster) -> None:
    cluster.await_status("^healthy")
    cluster.run("checkpoint", TABLE)
    assert sorted(cluster.scan(TABLE, "--base-only")["note"].to_pylist()) == sorted(NOTES)


def scan_fails_naming(cluster: FrailCluster, key: str) -> None:
    # A new owner finds some missing objects by itself.
    cluster.await_status(f"(?s)^healthy|^degraded.*object {re.escape(key)} is missing")
    scan = cluster.run("scan", TABLE, "--format", "jsonl", expect=1)
    assert key in scan.stderr.decode()
    assert scan.stdout == b""


@pytest.mark.parametrize("damage", [flip_a_bit, remove])
def test_a_pack(frail: FrailCluster, damage: Damage) -> None:
    frail.start_nodes("--pack-interval", "1s")
    shard = write_notes(frail)
    wait_until(lambda: frail.metric("tidewater_packs_total") > 0, "the rows to be packed")
    [key] = frail.keys(rf"/{shard}/.*\.pack$")
    repair = restart_with(frail, damage, key)
    scan_fails_naming(frail, key)

    checkpoint = frail.spawn("checkpoint", TABLE)
    frail.await_status(re.escape(key), TABLE)
    assert checkpoint.poll() is None
    repair()
    assert checkpoint.wait(PATIENCE_S) == 0
    every_note_comes_back(frail)


@pytest.mark.parametrize("damage", [flip_a_bit, remove])
def test_the_files_of_a_base_table(frail: FrailCluster, damage: Damage) -> None:
    frail.start_nodes()
    write_notes(frail)
    version = frail.json("checkpoint", TABLE)["metadata_location"].partition("/frail/")[2]
    keys = [version, *frail.keys(r"\.(parquet|avro)$")]
    assert len(keys) == 4
    for key in keys:
        repair = restart_with(frail, damage, key)
        scan_fails_naming(frail, key)
        repair()
    every_note_comes_back(frail)


def test_a_python_scan_names_a_file_that_fails_it_midway(frail: FrailCluster) -> None:
    frail.start_nodes()
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        client.create_table(TABLE, {"part": "int64", "note": "string"}, partition_by=["part"])
        with client.stream(TABLE, "job") as stream:
            stream.append([{"part": row % 2, "note": f"{row:01000}"} for row in range(4000)])
        client.checkpoint(TABLE)
        for key in frail.keys(r"\.parquet$"):
            repair = restart_with(frail, remove, key)
            with pytest.raises(tidewater.TidewaterError, match=re.escape(key)):
                client.scan(TABLE).to_arrow()
            repair()


@pytest.mark.parametrize(
    ("damage", "words"),
    [(flip_a_bit, "fails its checksum"), (remove, "is missing"), (raise_the_version, "format version 6.*upgrade")],
)
def test_a_log_object(frail: FrailCluster, damage: Damage, words: str) -> None:
    frail.start_nodes(*NEVER_PACK)
    shard = write_notes(frail)
    key = max(frail.keys(f"shards/{shard}/log/"), key=lambda key: len(frail.on_object("GET", key)))
    # Nothing shows that the very last object of a log is gone, so another must follow.
    frail.run("table", "add-column", TABLE, "later", "string")
    repair = restart_with(frail, damage, key)
    frail.await_status(f"(?s)^unhealthy.*{key}.*{words}")
    repair()
    every_note_comes_back(frail)


@pytest.mark.parametrize("damage", [flip_a_bit, remove])
def test_the_snapshot_of_a_shard_that_has_gone_quiet(frail: FrailCluster, damage: Damage) -> None:
    frail.start_nodes("--pack-interval", "5s")
    write_notes(frail)
    wait_until(lambda: frail.metric("tidewater_snapshots_total") > 0, "the log to be trimmed")
    key = frail.keys("/snapshots/")[-1]
    repair = restart_with(frail, damage, key)
    frail.await_status(f"(?s)^unhealthy.*{key.rpartition('/')[0]}")
    repair()
    every_note_comes_back(frail)


def test_a_cluster_of_a_newer_format(frail: FrailCluster) -> None:
    frail.start_nodes()
    restart_with(frail, raise_the_version, "cluster")
    assert all(node.wait(PATIENCE_S) != 0 for node in frail.nodes)
    assert "object cluster has format version 6, and this release reads versions 1 to 5: upgrade" in frail.log()


def test_a_store_that_ignores_put_if_absent(frail: FrailCluster) -> None:
    def overwrite(request: StoreRequest) -> None:
        # The condition is signed, so the signature goes with it.
        for header in ("if-none-match", "authorization"):
            request.headers.pop(header, None)

    frail.proxy.mischief = overwrite
    frail.launch_nodes()
    assert all(node.wait(PATIENCE_S) != 0 for node in frail.nodes)
    assert "If-None-Match" in frail.log()
    assert frail.keys("") == []
