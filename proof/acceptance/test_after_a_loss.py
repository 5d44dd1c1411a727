"""A loss takes nothing more than it named, and leaves a table that agrees with itself."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from frail import FrailCluster
from repairs import NO_PACKS, TABLE, Writer, create, delete, post, shards_of, stop_nodes
from test_accept_loss import AWAY
from test_backup import NEW, VAULT, connect, refusal, serve


@contextmanager
def lost_by_the_home(cluster: FrailCluster) -> Iterator[None]:
    """Ends with every node stopped."""
    log = f"^shards/{shards_of(cluster)[0]}/log/"
    kept = set(cluster.keys(log))
    yield
    stop_nodes(cluster)
    delete(cluster, set(cluster.keys(log)) - kept)


def test_no_backup_replaces_one_from_before_an_accepted_loss(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    create(frail, "--tablets", "2")
    Writer(frail, AWAY).append("only in the backup")
    frail.run("backup", "--to", VAULT)
    with lost_by_the_home(frail):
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
    with lost_by_the_home(frail):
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


def test_receipts_have_the_columns_that_only_another_tablet_remembered(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    with connect(frail) as client:
        client.create_table(TABLE, {"price": "int32", "net": "int64", "card": "string"}, tablets=2)
        with client.stream(TABLE, AWAY) as stream:
            stream.append([{"price": 120, "net": 100, "card": "secret"}])
        client.checkpoint(TABLE)
        with lost_by_the_home(frail):
            client.drop_column(TABLE, "card")
            client.rename_column(TABLE, "price", "gross")
            client.rename_column(TABLE, "net", "price")
            client.widen_column(TABLE, "gross", "long")
            client.add_column(TABLE, "card", "string")

    frail.run("accept-loss", "--yes")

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
    with lost_by_the_home(frail), connect(frail) as client, client.transaction(output, "job") as out:
        writer.append("lost")
        out.commit(client.checkpoint(TABLE).position)

    (ahead,) = frail.json("accept-loss", "--dry-run")["cursors_ahead"]

    assert (ahead["table"], ahead["input"], ahead["input_position"]) == (output, TABLE, restored)
