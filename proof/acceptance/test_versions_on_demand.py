"""Background merges get no Iceberg version until somebody asks, and every way of asking finds their rows."""

import json
import urllib.request
from collections.abc import Iterator

import pytest
import tidewater

from conftest import running
from harness import DevCluster, wait_until


@pytest.fixture
def lazy(tmp_path) -> Iterator[DevCluster]:
    """Every append is merged at once, and no version falls due by age."""
    cluster = DevCluster(tmp_path / "cluster", "merge-size=1B", "merge-age=1000d")
    cluster.flags = ["--nodes", 1]
    yield from running(cluster)


def merge_rows(cluster: DevCluster, table: str, *ids: int) -> None:
    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as client:
        client.create_table(table, {"id": "int64"}, if_not_exists=True)
        for number in ids:
            with client.stream(table, "s") as stream:
                stream.append([{"id": number}])
            wait_until(lambda: cluster.json("manifest", table)["unmerged_rows"] == 0, "a merge")


def rows_without_a_version(cluster: DevCluster, table: str) -> int:
    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as client:
        return client.table_stats(table).activity.pending_rows


def send(cluster: DevCluster, method: str, path: str, body: object = None) -> dict:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"{cluster.env['TIDEWATER_URL']}/v1/{path}", data, method=method)
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def ids_at(cluster: DevCluster, location: str) -> list[int]:
    return sorted(cluster.read_receipt({"metadata_location": location, "snapshot_id": None})["id"].to_pylist())


def test_every_reader_finds_the_merges_even_with_every_node_down(lazy):
    for table in ("a.loaded", "a.scanned", "a.described", "a.unread"):
        merge_rows(lazy, table, 1, 2)
        assert rows_without_a_version(lazy, table) == 2
    assert lazy.read_through_catalog("a.loaded").num_rows == 2
    assert lazy.count("a.scanned", "--base-only") == 2
    assert ids_at(lazy, lazy.json("table", "describe", "a.described")["metadata_location"]) == [1, 2]
    merge_rows(lazy, "a.loaded", 3)

    backup = "s3://lake/vault"
    lazy.run("backup", "--to", backup)
    lazy.run("restore", "--from", backup, "--table", "a.unread", "--as", "a.restored")
    assert lazy.read_through_catalog("a.restored").num_rows == 2
    assert rows_without_a_version(lazy, "a.unread") == 2

    lazy.stop_nodes()
    found = {line["table"]: line["metadata_location"] for line in lazy.json("table", "locations")}
    assert (ids_at(lazy, found["a.unread"]), ids_at(lazy, found["a.loaded"])) == ([1, 2], [1, 2, 3])
    assert [table for table in found if "/offline/" in found[table]] == ["a.loaded", "a.unread"]
    assert [line["table"] for line in lazy.json("table", "locations", "a.unread")] == ["a.unread"]
    assert b"a.missing" in lazy.run("table", "locations", "a.missing", expect=1).stderr
    audit = lazy.json("verify")
    assert (audit["faults"], audit["unpublished_rows"]) == ([], 3)

    lazy.stop()
    lazy.settings.append("retention=2s")
    lazy.start()
    assert lazy.read_through_catalog("a.unread").num_rows == 2
    wait_until(lambda: is_gone(lazy, found["a.unread"]), "the offline version to be deleted")
    assert lazy.read_through_catalog("a.unread").num_rows == 2


def is_gone(cluster: DevCluster, location: str) -> bool:
    try:
        ids_at(cluster, location)
    except FileNotFoundError:
        return True
    return False


def test_the_rule_is_set_in_every_way(lazy):
    merge_rows(lazy, "b.t", 1)
    assert lazy.json("namespace", "publish-every-merge", "b", "on")["publishes_every_merge"]
    merge_rows(lazy, "b.t", 2)
    wait_until(lambda: rows_without_a_version(lazy, "b.t") == 0, "a version")
    assert lazy.json("table", "publish-every-merge", "b.t", "off")["publishes_every_merge"] is False
    merge_rows(lazy, "b.t", 3)
    assert rows_without_a_version(lazy, "b.t") == 1
    assert lazy.json("table", "publish-every-merge", "b.t", "default")["publishes_every_merge"] is None

    with tidewater.connect(lazy.env["TIDEWATER_URL"]) as client:
        assert client.describe_namespace("b").publishes_every_merge
        assert not client.publish_every_merge_in("b", False).publishes_every_merge
        assert client.publish_every_merge("b.t").publishes_every_merge
        assert client.create_table("b.like", like="b.t").publishes_every_merge
        assert client.publish_every_merge("b.t", None).publishes_every_merge is None

    assert send(lazy, "PUT", "namespaces/b/publish-every-merge")["publishes_every_merge"]
    assert "publishes_every_merge" not in send(lazy, "DELETE", "namespaces/b/publish-every-merge")
    assert send(lazy, "PATCH", "tables/b.t", {"publish_every_merge": True})["definition"]["rules"][
        "publishes_every_merge"
    ]
    cleared = send(lazy, "PATCH", "tables/b.t", {"publish_like_namespace": True})
    assert "publishes_every_merge" not in cleared["definition"]["rules"]


def test_compact_joins_each_partitions_files_in_every_way(lazy):
    with tidewater.connect(lazy.env["TIDEWATER_URL"]) as client:
        client.create_table("c.t", {"id": "int64", "part": "int64"}, partition_by=["part"])
        ways = [
            lambda: lazy.run("compact", "c.t", "--wait"),
            lambda: client.compact_fully("c.t"),
            lambda: send(lazy, "POST", "tables/c.t/compact?wait=true"),
        ]
        for compact in ways:
            for rows in (3000, 3):
                with client.stream("c.t", "s") as stream:
                    stream.append([{"id": number, "part": number % 3} for number in range(rows)])
                client.checkpoint("c.t")
            assert client.table_stats("c.t").files > 3
            compact()
            assert client.table_stats("c.t").files == 3
    assert lazy.read_through_catalog("c.t").num_rows == 3 * 3003
