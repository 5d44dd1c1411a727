"""What the guarantees assume away: a store that loses confirmed writes, and every trace of them."""

import os
import shutil
import subprocess

import pytest

from frail import FrailCluster
from harness import PATIENCE_S
from known import known, the_fault
from releases import FORMAT_3, release
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete, forget_landmarks, shards_of
from test_after_a_loss import stage_across_the_loss_of_a_column
from test_backup import NEW, TWO, VAULT, connect, lose_all_of_a_split_shards_child
from test_witnesses import lose_a_row_without_trace


@known("K107: on empty disks, nothing shows a loss since the last heartbeat")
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
    forget_landmarks(frail)

    plan = frail.json("accept-loss", "--dry-run")
    with the_fault():
        assert plan.get("tables") == [TABLE]


@known("K154: a restore finds tables only through the logs")
def test_a_table_whose_log_is_gone_is_restored_from_its_iceberg_files(frail: FrailCluster) -> None:
    tables = lose_all_of_a_split_shards_child(frail)

    report = frail.json("restore", "--from", TWO, "--store", NEW, "--yes")

    with the_fault():
        assert report["tables"] == len(tables)


@known("N241: a client of 0.3 names a schema only by its number")
def test_an_old_clients_part_for_a_lost_column_is_refused(frail: FrailCluster) -> None:
    errors, _, _ = stage_across_the_loss_of_a_column(frail, str(release(FORMAT_3) / "tidewater"))

    with the_fault():
        assert b"error" in errors


@known("N249: a backup holds the logged rows of all of a table's tablets at once")
def test_a_backup_needs_no_more_memory_for_a_table_that_is_spread_over_many_shards(
    frail: FrailCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    frail.heap_mib = 1536
    monkeypatch.setattr("frail.SETTINGS", ["--row-memory=768MiB", "--request-memory=32MiB", "--metadata-memory=8MiB"])
    frail.start_nodes(*NO_PACKS, "--shards=16", "--merge-age=100000h")
    with connect(frail) as client:
        client.create_table(TABLE, {"body": "binary"}, tablets=64)
        for job in range(160):
            with client.stream(TABLE, f"job-{job}") as stream:
                for _ in range(4):
                    stream.append([{"body": os.urandom(200_000)}])
                    stream.flush()
    frail.env["TIDEWATER_JAVA_OPTS"] = "-Xmx96m"

    with frail.spawn("backup", "--to", VAULT, stderr=subprocess.PIPE) as backup:
        errors = backup.communicate(timeout=PATIENCE_S)[1]

    with the_fault():
        assert b"OutOfMemoryError" not in errors
    assert backup.returncode == 0, errors


@known("N492: a shard's children do not inherit the mark of a witnessed loss")
def test_a_split_hides_no_loss_that_a_node_has_reported(frail: FrailCluster) -> None:
    second = frail.urls[1]
    lose_a_row_without_trace(frail)
    witness = (frail.directory / "0").rename(frail.directory / "aside")
    frail.start_nodes(*NO_PACKS)
    Writer(frail).append("new")
    (shard,) = shards_of(frail)
    frail.urls.append(second)
    shutil.copytree(witness, frail.directory / "1")
    frail.nodes.append(frail.launch_node(1))
    assert frail.nodes[1].wait(PATIENCE_S) != 0
    assert "has gone on without it" in frail.log()
    frail.run("shard", "split", shard, "--yes")
    frail.kill_nodes()

    plan = frail.json("accept-loss", "--dry-run")
    with the_fault():
        assert plan.get("tables") == [TABLE]
