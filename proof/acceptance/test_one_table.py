"""Bringing one table back into a running cluster."""

import threading

import pyarrow as pa
import pytest
import tidewater

from frail import FrailCluster, StoreRequest, behave
from harness import wait_until
from repairs import stop_nodes

TABLE, VAULT = "back.clicks", "s3://lake/vault"
RESTORE = ("restore", "--from", VAULT, "--table", TABLE)


def rows_of(client: tidewater.Client, table: str) -> list[dict]:
    return client.scan(table).to_arrow().sort_by("id").to_pylist()


def fill(client: tidewater.Client, table: str) -> None:
    """Leaves rows of two schemas in the base table and outside it."""
    client.create_table(table, {"id": "int32", "a": "string", "b": "string"}, tablets=3, partition_by="bucket(2, id)")
    for job in range(6):
        with client.stream(table, f"job-{job}") as stream:
            stream.append([{"id": job * 10 + i, "a": "kept", "b": "dropped"} for i in range(3)], cursor=f"at-{job}")
        if job == 3:
            client.checkpoint(table)
    client.drop_column(table, "b")
    client.rename_column(table, "a", "b")
    client.widen_column(table, "id", "long")
    client.add_column(table, "tags", pa.list_(pa.string()))
    with client.transaction(table, "nightly") as out:
        out.append([{"id": 1 << 40, "tags": ["x"]}])
        out.commit("monday")


def kill_a_restore_amid_its_rows(frail: FrailCluster) -> None:
    arrived, released = threading.Event(), threading.Event()

    def hold(request: StoreRequest) -> None:
        if "/vault/" in request.path and request.path.endswith(".parquet"):
            arrived.set()
            released.wait()

    frail.proxy.mischief = hold
    with frail.spawn(*RESTORE, "--as", "other.clicks") as process:
        try:
            wait_until(arrived.is_set, "the restore reads a data file")
        finally:
            process.kill()
            process.wait()
            frail.proxy.mischief = behave
            released.set()


def test_a_table_comes_back_whole_or_not_at_all_and_its_jobs_resume(frail: FrailCluster):
    frail.start_nodes()
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        fill(client, TABLE)
        frail.run("backup", "--to", VAULT)
        kill_a_restore_amid_its_rows(frail)
        assert client.scan("other.clicks").count() == 0

        with client.stream(TABLE, "job-0") as stream:
            stream.append([{"id": 99}], cursor="later")
        frail.run("backup", "--to", VAULT)
        rows, streams, (nightly,) = rows_of(client, TABLE), client.list_streams(TABLE), client.list_transactions(TABLE)
        assert b"already exists" in frail.run(*RESTORE, expect=1).stderr
        assert b"has no table" in frail.run("restore", "--from", VAULT, "--table", "back.typo", expect=1).stderr
        client.drop_table(TABLE)

        for name, flags in [("other.clicks", ["--as", "other.clicks"]), (TABLE, [])]:
            assert frail.json(*RESTORE, *flags)["rows"] == 20
            assert (rows_of(client, name), client.list_streams(name)) == (rows, streams)
            assert frail.read_through_catalog(name).sort_by("id").to_pylist() == rows
            assert nightly in client.list_transactions(name)
        assert b"nothing was changed" in frail.run(*RESTORE).stdout

        with client.stream(TABLE, "job-5") as stream, client.transaction(TABLE, "nightly") as out:
            assert (stream.cursor, out.cursor) == ("at-5", "monday")
            stream.append([{"id": 53}])
            out.commit("tuesday")
        client.delete(TABLE, "id = 1")
        assert b"has changed since" in frail.run(*RESTORE, expect=1).stderr
        assert client.scan(TABLE).count() == 20

    frail.run("table", "create", "back.twin", "--like", TABLE, "--if-not-exists")
    assert frail.run("checkpoint", "--namespace", "back").stdout.count(b"readable until") == 2

    # Its offsets now count a deleted row, and it has the transaction of its own restore.
    frail.run("backup", "--to", VAULT)
    frail.run(*RESTORE, "--as", "other.again")
    with tidewater.connect(frail.env["TIDEWATER_URL"]) as client:
        cursors = [each.cursor or "" for each in client.list_transactions("other.again")]
        names = {(each.cursor or "")[-2:]: each.name for each in client.list_transactions("other.again")}
        client.delete_transaction("other.again", names["20"])
        with pytest.raises(tidewater.TidewaterError, match="must stay"):
            client.delete_transaction("other.again", names["21"])
    assert sorted(cursor.rpartition(": ")[2] for cursor in cursors) == ["20", "21", "tuesday"]
    stop_nodes(frail)
    assert frail.json("verify")["sound"]
