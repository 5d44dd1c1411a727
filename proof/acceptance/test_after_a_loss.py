"""A loss takes nothing more than it named, and leaves a table that agrees with itself."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from pyiceberg.catalog.rest import RestCatalog

from frail import FrailCluster
from harness import CLEAN_ENV, LAUNCHER, PATIENCE_S
from repairs import NO_PACKS, TABLE, Writer, create, delete, post, shards_of, stop_nodes
from spread_fixture import assert_trino_takes_the_names
from test_accept_loss import AWAY
from test_backup import NEW, VAULT, connect, kill_at, refusal, serve


@contextmanager
def lost_from_the_log(cluster: FrailCluster, tablet: int = 0) -> Iterator[None]:
    """The log of that tablet's shard loses all that the block adds. Ends with every node stopped."""
    log = f"^shards/{shards_of(cluster)[tablet]}/log/"
    kept = set(cluster.keys(log))
    yield
    stop_nodes(cluster)
    delete(cluster, set(cluster.keys(log)) - kept)


def test_no_backup_replaces_one_from_before_an_accepted_loss(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    create(frail, "--tablets", "2")
    Writer(frail, AWAY).append("only in the backup")
    frail.run("backup", "--to", VAULT)
    with lost_from_the_log(frail):
        post(frail, f"{TABLE}/checkpoint")

    said = frail.run("accept-loss", "--yes").stdout

    assert "has accepted a loss" in refusal(frail, "backup", "--to", VAULT)
    assert b"new prefix" in said
    assert frail.json("restore", "--from", VAULT, "--store", NEW)["rows"] == 1
    frail.run("backup", "--to", f"{VAULT}-2")
    frail.start_nodes()
    frail.run("backup", "--to", f"{VAULT}-2")
    assert "has accepted a loss" in refusal(frail, "backup", "--to", VAULT)


@pytest.mark.parametrize("remedy", ["accept-loss", "restore"])
def test_a_retention_does_not_come_back_with_a_shortened_log(frail: FrailCluster, remedy: str) -> None:
    frail.start_nodes(*NO_PACKS)
    frail.run("table", "create", TABLE, "--columns", "at date")
    retention = frail.json("table", "retention", TABLE, "--column", "at", "--keep", "8d", "--yes")["retention"]
    with lost_from_the_log(frail):
        frail.run("table", "retention", TABLE, "--off")

    if remedy == "restore":
        losses = frail.json("restore", "--from", "s3://lake/frail", "--store", NEW, "--yes")["losses"]
        assert any("--column at --keep 8d" in loss["what"] for loss in losses)
        serve(frail, NEW)
    else:
        assert b"--column at --keep 8d" in frail.run("accept-loss", "--dry-run").stdout
        assert frail.json("accept-loss", "--yes")["retentions_turned_off"] == {TABLE: retention}
        frail.start_nodes()

    assert frail.json("table", "describe", TABLE).get("retention") is None


@pytest.mark.parametrize("tablet", [0, 1])
def test_a_loss_that_parts_a_restored_tables_rows_from_its_offsets_stops_its_streams(
    frail: FrailCluster, tablet: int
) -> None:
    frail.start_nodes(*NO_PACKS)
    create(frail, "--tablets", "2", table="old.source")
    Writer(frail, AWAY, "old.source").append("once")
    frail.run("backup", "--to", VAULT)
    frail.run("restore", "--from", VAULT, "--table", "old.source", "--as", TABLE)
    shard = shards_of(frail)[tablet]
    stop_nodes(frail)
    log = sorted(frail.keys(f"^shards/{shard}/log/"))
    created = next(at for at, key in enumerate(log) if TABLE.encode() in frail.on_object("GET", key))
    delete(frail, log[created + 1 :])

    frail.run("restore", "--from", "s3://lake/frail", "--store", NEW, "--yes")
    frail.run("accept-loss", "--yes")

    for store in ("s3://lake/frail", NEW):
        frail.env["TIDEWATER_STORE"] = store
        frail.run("verify")
        frail.start_nodes()
        assert "was stopped" in post(frail, f"{TABLE}/streams/{AWAY}/open").get("message", ""), store
        stop_nodes(frail)


def test_receipts_have_the_columns_that_only_another_tablet_remembered(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    with connect(frail) as client:
        client.create_table(TABLE, {"price": "int32", "net": "int64", "card": "string"}, tablets=2)
        with client.stream(TABLE, AWAY) as stream:
            stream.append([{"price": 120, "net": 100, "card": "secret"}])
        client.checkpoint(TABLE)
        with lost_from_the_log(frail):
            client.drop_column(TABLE, "card")
            client.rename_column(TABLE, "price", "gross")
            client.rename_column(TABLE, "net", "price")
            client.widen_column(TABLE, "gross", "long")
            client.add_column(TABLE, "card", "string")

    frail.run("accept-loss", "--yes")

    assert_trino_takes_the_names(frail, "s3://lake/frail")
    rows = [{"gross": 120, "price": 100, "card": None}]
    serve(frail, "s3://lake/frail")
    with connect(frail) as client:
        assert client.checkpoint(TABLE).to_arrow().to_pylist() == client.scan(TABLE).to_arrow().to_pylist() == rows
    assert frail.read_through_catalog(TABLE).to_pylist() == rows


def test_no_default_retention_comes_back_when_every_log_is_shortened(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    frail.run("namespace", "retention", "kept", "--column", "at", "--keep", "12h", "--yes")
    kept = set(frail.keys("/log/"))
    frail.run("namespace", "retention", "kept", "--off")
    stop_nodes(frail)
    delete(frail, set(frail.keys("/log/")) - kept)

    for command in (("restore", "--from", "s3://lake/frail", "--store", NEW), ("accept-loss",)):
        done = frail.run(*command, "--yes")
        assert b"--column at --keep 43200s" in done.stdout + done.stderr

    for store in ("s3://lake/frail", NEW):
        serve(frail, store)
        assert frail.json("namespace", "describe", "kept").get("retention") is None
        stop_nodes(frail)


def test_a_job_that_has_read_lost_rows_is_told_where_its_input_ends(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    home = create(frail)
    output = next(name for name in map("other{}.out".format, range(20)) if create(frail, table=name) != home)
    writer = Writer(frail)
    writer.append("kept")
    restored = post(frail, f"{TABLE}/checkpoint")["position"]
    with lost_from_the_log(frail), connect(frail) as client, client.transaction(output, "job") as out:
        writer.append("lost")
        out.commit(client.checkpoint(TABLE).position)

    (ahead,) = frail.json("accept-loss", "--dry-run")["cursors_ahead"]

    assert (ahead["table"], ahead["input"], ahead["input_position"]) == (output, TABLE, restored)


def test_a_lost_removal_of_a_tablet_costs_neither_its_home_nor_the_next_table_anything(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    _, away = create(frail, "--tablets", "2")
    with lost_from_the_log(frail, tablet=1):
        frail.run("table", "drop", TABLE, "--yes")
        create(frail, "--tablets", "2")

    report = frail.json("accept-loss", "--yes")

    assert ([loss["shard"] for loss in report["accepted"]], report["tables_gone"]) == ([away], [])


def test_a_run_that_is_killed_leaves_its_report_to_the_next(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    home, _ = create(frail, "--tablets", "2")
    for _ in range(2):
        post(frail, f"{TABLE}/rows", b'{"note": "one for each tablet"}')
    with lost_from_the_log(frail):
        post(frail, f"{TABLE}/checkpoint")

    kill_at(frail, f"/frail/shards/{home}/snapshots/", "accept-loss", "--yes")

    assert frail.json("accept-loss", "--yes").get("tables_with_holes") == [TABLE]
    assert frail.json("accept-loss", "--dry-run") == {"accepted": []}


def stage_across_the_loss_of_a_column(frail: FrailCluster) -> tuple[bytes, str, str]:
    """Gives the task's errors, and the pinned names of a version that is kept and of one that is lost."""
    frail.start_nodes(*NO_PACKS)
    create(frail)
    with connect(frail) as client:
        client.add_column(TABLE, "name", "string")
        Writer(frail).append("kept")
        kept = client.checkpoint(TABLE).pinned_name
        with lost_from_the_log(frail):
            client.add_column(TABLE, "email", "string")
            undone = client.checkpoint(TABLE).pinned_name
            stage = ("transaction", "stage", TABLE, "-", "--format", "jsonl")
            task = subprocess.Popen(
                [LAUNCHER, *stage], env={**CLEAN_ENV, **frail.env}, stdin=subprocess.PIPE, stderr=subprocess.PIPE
            )
            assert task.stdin
            # It takes these from the pipe only once it has read the table.
            task.stdin.write(b'{"email": "someone@example.com"}\n' * 100_000)
    with task:
        frail.run("accept-loss", "--yes")
        frail.start_nodes()
        with connect(frail) as client:
            client.add_column(TABLE, "country", "string")

        return task.communicate(timeout=PATIENCE_S)[1], kept, undone


def test_no_value_of_a_lost_column_shows_in_the_next_one_that_is_added(frail: FrailCluster) -> None:
    errors, kept, undone = stage_across_the_loss_of_a_column(frail)

    assert b"stage it again" in errors
    assert post(frail, f"{undone}/scan", b"{}")["code"] == "no_such_table"
    assert post(frail, f"{kept}/scan", b"{}")["note"] == "kept"


def test_a_restores_first_receipt_is_right_for_columns_that_only_another_tablet_remembered(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    with connect(frail) as client:
        client.create_table(TABLE, {"id": "int64", "secret": "string"}, tablets=2)
        with client.stream(TABLE, AWAY) as stream:
            stream.append([{"id": 1, "secret": "hidden"}])
        client.checkpoint(TABLE)
        with lost_from_the_log(frail):
            client.add_column(TABLE, "score", "int64")
            client.drop_column(TABLE, "secret")

    frail.run("restore", "--from", "s3://lake/frail", "--store", NEW, "--yes")

    serve(frail, NEW)
    with connect(frail) as client:
        pinned = client.checkpoint(TABLE).pinned_name
    table = RestCatalog("tidewater", uri=f"{frail._node()}/iceberg", **frail._store()).load_table(pinned)
    assert table.scan(row_filter="score != 5").to_arrow().num_rows == 0
    assert table.scan(snapshot_id=table.metadata.current_snapshot_id).to_arrow().to_pylist() == [
        {"id": 1, "score": None}
    ]


def test_rows_whose_delete_was_lost_are_not_new_at_a_position_from_after_it(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    create(frail)
    for note in ("kept", "deleted"):
        Writer(frail).append(note)
    with connect(frail) as client:
        before = client.checkpoint(TABLE).position
        with lost_from_the_log(frail):
            client.delete(TABLE, "note = 'deleted'")
            assert client.checkpoint(TABLE).position == before

    assert TABLE.encode() in frail.run("restore", "--from", "s3://lake/frail", "--store", NEW, "--yes").stdout

    serve(frail, NEW)
    Writer(frail, "later").append("new")
    with connect(frail) as client:
        receipt = client.checkpoint(TABLE)
        assert sorted(receipt.scan().to_arrow()["note"].to_pylist()) == ["deleted", "kept", "new"]
        assert receipt.scan(since=before).to_arrow()["note"].to_pylist() == ["new"]
