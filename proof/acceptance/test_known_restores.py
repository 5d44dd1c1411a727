"""What the guarantees assume away: a store that loses confirmed writes, and every trace of them."""

import os
import subprocess

import pytest

from frail import FrailCluster
from harness import PATIENCE_S
from known import known, the_fault
from repairs import NO_PACKS, TABLE, Writer, copy, create, delete, forget_written_positions
from test_backup import NEW, TWO, VAULT, connect, lose_all_of_a_split_shards_child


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
    forget_written_positions(frail)

    plan = frail.json("accept-loss", "--dry-run")
    with the_fault():
        assert plan.get("tables") == [TABLE]


@known("K154: a restore finds tables only through the logs")
def test_a_table_whose_log_is_gone_is_restored_from_its_iceberg_files(frail: FrailCluster) -> None:
    tables = lose_all_of_a_split_shards_child(frail)

    report = frail.json("restore", "--from", TWO, "--store", NEW, "--yes")

    with the_fault():
        assert report["tables"] == len(tables)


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
