"""Bringing one table back into a running cluster, and the commands for many tables."""

import pyarrow as pa
import pytest
import tidewater

from harness import Cluster, wait_until


@pytest.fixture
def client(cluster: Cluster):
    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as connected:
        yield connected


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


def test_a_dropped_table_comes_back_and_its_jobs_resume(cluster: Cluster, client: tidewater.Client):
    table, vault = "back.clicks", cluster.env["TIDEWATER_STORE"] + "-vault"
    fill(client, table)
    rows, streams, (nightly,) = rows_of(client, table), client.list_streams(table), client.list_transactions(table)
    cluster.run("backup", "--to", vault)
    restore = ("restore", "--from", vault, "--table", table)
    assert b"already exists" in cluster.run(*restore, expect=1).stderr
    assert b"has no table" in cluster.run("restore", "--from", vault, "--table", "back.typo", expect=1).stderr
    client.drop_table(table)

    assert cluster.json(*restore)["rows"] == 19

    assert (rows_of(client, table), client.list_streams(table)) == (rows, streams)
    assert cluster.read_through_catalog(table).sort_by("id").to_pylist() == rows
    assert nightly in client.list_transactions(table)
    with client.stream(table, "job-5") as stream, client.transaction(table, "nightly") as out:
        assert (stream.cursor, out.cursor) == ("at-5", "monday")
        stream.append([{"id": 53}])
        out.commit("tuesday")
    cluster.run(*restore)
    assert client.scan(table).count() == 20


def test_a_restore_that_is_killed_shows_no_row_and_can_be_run_again(cluster: Cluster, client: tidewater.Client):
    fill(client, "live.clicks")
    # The limit holds the commit back, however quick the command is.
    cluster.run("table", "create", "held.other", "--like", "live.clicks", "--if-not-exists")
    cluster.run("namespace", "limit", "held", "--rows-per-second", "1", "--bytes-per-second", "1MiB")
    restore = ("restore", "--from", cluster.env["TIDEWATER_STORE"], "--table", "live.clicks", "--as", "held.clicks")
    client.create_table("held.clicks", {"id": "int64"})
    with client.stream("held.clicks", "debt") as stream:
        stream.append([{"id": 0}] * 10_000)
    client.drop_table("held.clicks")

    with cluster.spawn(*restore) as first:
        try:
            wait_until(lambda: "held.clicks" in client.list_tables("held"), "the table is made")
            wait_until(lambda: len(client.list_streams("held.clicks")) == 6, "its streams are there")
        finally:
            first.kill()
    assert client.scan("held.clicks").count() == 0
    # As a second run does first, which fences a commit that is still on its way.
    (run,) = [each.name for each in client.list_transactions("held.clicks") if each.name.startswith("restore-")]
    client.transaction("held.clicks", run)
    cluster.run("namespace", "limit", "held", "--off")
    with client.stream("live.clicks", "job-0") as stream:
        stream.append([{"id": 99}], cursor="later")

    cluster.run(*restore)

    assert rows_of(client, "held.clicks") == rows_of(client, "live.clicks")
    assert client.list_streams("held.clicks") == client.list_streams("live.clicks")
    assert b"already exists" in cluster.run(*restore, expect=1).stderr
    assert cluster.run("checkpoint", "--namespace", "held").stdout.count(b"readable until") == 2
    assert cluster.json("table", "describe", "held.clicks")["stats"]["rows"] == 20
