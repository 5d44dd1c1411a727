"""Where a primary key meets retention, erasure, changes of columns, damage, losses, restores and an upgrade."""

import io
import json
from datetime import UTC, datetime, timedelta
from typing import Any

import pyarrow.parquet as pq
import pytest
import tidewater
from tidewater import ErrorCode, TidewaterError

from frail import FrailCluster, behave
from harness import LAUNCHER, wait_until
from releases import LAST, release
from repairs import NO_PACKS, delete, post, shards_of, stop_nodes
from test_backup import NEW, VAULT, connect, serve

TABLE = "shop.orders"
COLUMNS = "id int, n long, at timestamptz, note string"
OLD, NOW = datetime.now(UTC) - timedelta(days=40), datetime.now(UTC)


@pytest.fixture(autouse=True)
def one_node(frail: FrailCluster) -> None:
    del frail.urls[1]


def store(client: tidewater.Client, *rows: dict[str, Any], table: str = TABLE) -> tidewater.Receipt:
    with client.stream(table, "feed") as stream:
        stream.append(rows)
    return client.checkpoint(table)


def pairs(rows: Any, key: str = "id") -> list[tuple[int, int]]:
    return sorted((row[key], row["n"]) for row in rows.to_pylist())


def assert_holds(cluster: FrailCluster, expected: dict[int, int], table: str = TABLE, key: str = "id") -> None:
    """In a scan, and for PyIceberg."""
    assert pairs(cluster.scan(table), key) == sorted(expected.items())
    assert pairs(cluster.read_through_catalog(table), key) == sorted(expected.items())


def assert_refused(receipt: tidewater.Receipt, earlier: tidewater.Receipt) -> None:
    with pytest.raises(TidewaterError) as refusal:
        receipt.scan(since=earlier.position, changes=True).count()
    assert refusal.value.code is ErrorCode.BAD_POSITION


def test_the_command_line_takes_a_quoted_name_with_a_comma(frail: FrailCluster) -> None:
    frail.start_nodes()
    names = '"town, state", shop id'
    columns = '"town, state" string, "shop id" long, n long'
    frail.run("table", "create", TABLE, "--columns", columns, "--key", names, "--partition-by", '"town, state"')
    rows = b'{"town, state": "a", "shop id": 1, "n": 1}\n{"town, state": "a", "shop id": 1, "n": 2}\n'
    frail.run("append", TABLE, "-", "--format=jsonl", stdin=rows)

    assert frail.json("scan", TABLE, "--columns", f"{names},n") == {"town, state": "a", "shop id": 1, "n": 2}


def test_the_command_line_writes_follows_and_looks_up(frail: FrailCluster) -> None:
    frail.start_nodes()
    create = ("table", "create", TABLE, "--columns", "shop string, id long, n long", "--key")
    assert b"has one tablet" in frail.run(*create, "shop,id", "--tablets", 2, expect=1).stderr
    assert b"first or last" in frail.run(*create, "shop,id", "--keep", "any", expect=2).stderr
    frail.run(*create, "shop, id")
    assert b"cannot change" in frail.run(*create, "id", "--if-not-exists", expect=1).stderr

    def append(lines: str, *flags: str, expect: int = 0) -> bytes:
        return frail.run("append", TABLE, "-", *flags, stdin=lines.encode(), expect=expect).stderr

    append("shop,id,n\na,-7,1\na,8,1\nb,8,1\n", "--format=csv")
    position = frail.json("checkpoint", TABLE)["position"]
    append("shop,id,n,_delete\na,-7,2,\na,8,,true\n", "--format=csv")
    assert b"shop" in append('{"shop": "c", "id": 1}\n{"id": 2}\n', "--format=jsonl", expect=1)

    assert frail.json("get", TABLE, "a", -7)["n"] == 2
    assert b"no row" in frail.run("get", TABLE, "a", 8, expect=1).stderr
    assert b"in this order: shop, id" in frail.run("get", TABLE, 8, expect=1).stderr
    assert b"Ask for changes" in frail.run("scan", TABLE, "--since", position, expect=1).stderr
    changes = frail.scan(TABLE, "--since", position, "--changes").sort_by("id")
    assert changes.select(["id", "_delete"]).to_pydict() == {"id": [-7, 8], "_delete": [None, True]}
    frail.run("table", "keep-deletes", TABLE, "30d")
    described = " ".join(frail.run("table", "describe", TABLE).stdout.decode().split())
    assert "key shop, id (the last row stands) keeps deletes 30 days rows 2" in described


def test_retention_takes_standing_rows_uncovers_no_older_one_and_ends_the_window_for_repeats(
    frail: FrailCluster,
) -> None:
    frail.start_nodes("--sweep-interval=200ms")
    events = "shop.events"
    with connect(frail) as client:
        client.create_table(TABLE, COLUMNS, key="id")
        client.create_table(events, COLUMNS, key="id", keep="first")
        early = store(client, {"id": 1, "n": 1, "at": NOW}, {"id": 2, "n": 1, "at": OLD}, {"id": 3, "n": 1, "at": NOW})
        later = store(client, {"id": 1, "n": 2, "at": OLD}, {"id": 2, "n": 2, "at": NOW}, {"id": 3, "_delete": True})
        first = store(client, {"id": 1, "n": 1, "at": OLD}, {"id": 2, "n": 1, "at": NOW}, table=events)
        store(client, {"id": 1, "n": 2, "at": NOW}, table=events)

        for table in TABLE, events:
            client.set_retention(table, "at", timedelta(days=30))
        wait_until(lambda: client.scan(TABLE).count() == client.scan(events).count() == 1, "the old rows to expire")
        assert_holds(frail, {2: 2})
        assert_refused(client.checkpoint(TABLE), early)
        assert store(client, {"id": 1, "n": 3}).scan(since=later.position, changes=True).count() == 1

        again = store(client, {"id": 1, "n": 3, "at": NOW}, {"id": 2, "n": 3, "at": NOW}, table=events)
        assert_holds(frail, {1: 3, 2: 1}, events)
        assert pairs(again.scan(since=first.position).to_arrow()) == [(1, 3)]
    stop_nodes(frail)
    frail.run("verify")


def test_a_delete_by_filter_erases_every_copy_of_a_key_from_the_bucket(frail: FrailCluster) -> None:
    frail.start_nodes("--sweep-interval=200ms", "--retention=2s", "--history=2s")

    def notes_in_files() -> set[str]:
        found = set()
        for key in frail.keys(r"(?<!\.deletes)\.parquet$"):
            try:
                found |= set(pq.read_table(io.BytesIO(frail.on_object("GET", key)))["note"].to_pylist())
            except AssertionError:
                found.add("a file that has just gone")
        return found

    with connect(frail) as client:
        client.create_table(TABLE, COLUMNS, key="id")
        others = ({"id": key, "n": 0, "note": "kept"} for key in range(2, 50))
        store(client, {"id": 1, "n": 1, "note": "first secret"}, *others)
        store(client, {"id": 1, "n": 2, "note": "second secret"})
        store(client, {"id": 1, "note": "last secret", "_delete": True})
        assert "last secret" in notes_in_files()

        assert client.delete(TABLE, "id = 1").rows == 0
        wait_until(lambda: notes_in_files() == {"kept"}, "the last copy to go")
        assert client.scan(TABLE).count() == 48


def test_a_key_is_the_same_through_changes_of_columns_under_an_open_writer(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    with connect(frail) as client:
        client.create_table(TABLE, COLUMNS, key="id")
        first = store(client, *({"id": key, "n": 1, "note": "a"} for key in range(-1, 5)))
        with client.stream(TABLE, "old") as old:
            old.append([{"id": -1, "n": 2}]).result()
            client.widen_column(TABLE, "id", "long")
            client.rename_column(TABLE, "id", "number")
            client.drop_column(TABLE, "note")
            client.gain_columns(TABLE)
            with client.stream(TABLE, "new") as new:
                new.append([{"number": key, "n": 3, "city": "Oslo"} for key in (-1, 1, 2, 2**40)])
                new.delete_keys([3])
            old.append([{"id": 1, "n": 4}])
            old.delete_keys([4])
        frail.kill_nodes()
        frail.start_nodes()

        assert_holds(frail, {-1: 3, 0: 1, 1: 4, 2: 3, 2**40: 3}, key="number")
        assert [(client.get(TABLE, key) or {})["city"] for key in (1, 2)] == [None, "Oslo"]
        assert client.checkpoint(TABLE).scan(since=first.position, changes=True).count() == 6
        for name in "id", "number":
            assert client.create_table(TABLE, f"{name} long", key=name, if_not_exists=True).key == ["number"]
    stop_nodes(frail)
    frail.run("verify")


def test_a_damaged_data_file_is_never_skipped(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as client:
        client.create_table(TABLE, COLUMNS, key="id")
        store(client, *({"id": key, "n": 1} for key in range(100)))
    stop_nodes(frail)
    (key,) = frail.keys(r"\.parquet$")
    whole = frail.on_object("GET", key)
    frail.on_object("PUT", key, whole[:30] + bytes(20) + whole[50:])

    frail.start_nodes()
    assert "code" not in post(frail, f"{TABLE}/rows", b'{"id": 7, "n": 2}')
    with frail.spawn("checkpoint", TABLE) as checkpoint:
        try:
            frail.await_status(key.rsplit("/")[-1], TABLE)
            assert checkpoint.poll() is None
            frail.on_object("PUT", key, whole)
            assert checkpoint.wait(180) == 0
        finally:
            checkpoint.kill()
    assert_holds(frail, dict.fromkeys(range(100), 1) | {7: 2})


def test_every_merge_gets_a_version_unasked_and_one_made_with_no_node_resolves_keys_too(frail: FrailCluster) -> None:
    frail.start_nodes("--merge-size=1B")
    with connect(frail) as client:
        client.create_table(TABLE, COLUMNS, key="id")
        client.publish_every_merge(TABLE, False)
        store(client, *({"id": key, "n": 1} for key in range(20)))
        post(frail, f"{TABLE}/rows", b'{"id": 1, "n": 2}')
        wait_until(lambda: client.table_stats(TABLE).activity.pending_rows == 0, "a version")

        frail.proxy.mischief = lambda request: 500 if request.uploads(".metadata.json") else None
        post(frail, f"{TABLE}/rows", b'{"id": 2, "n": 3}\n{"id": 3, "_delete": true}')
        wait_until(lambda: frail.json("manifest", TABLE)["unmerged_rows"] == 0, "a merge")
    frail.kill_nodes()
    frail.proxy.mischief = behave

    expected = {key: {1: 2, 2: 3}.get(key, 1) for key in range(20) if key != 3}
    (found,) = frail.json("table", "locations")
    assert "/offline/" in found["metadata_location"]
    assert pairs(frail.read_receipt(found | {"snapshot_id": None})) == sorted(expected.items())
    frail.run("verify")
    frail.start_nodes()
    frail.run("compact", TABLE)
    assert_holds(frail, expected)


def test_after_an_accepted_loss_keys_have_their_older_rows_and_followers_are_told(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    with connect(frail) as client:
        client.create_table(TABLE, COLUMNS, key="id")
        log = f"^shards/{shards_of(frail, TABLE)[0]}/log/"
        kept_receipt = store(client, *({"id": key, "n": 1} for key in range(20)))
        with client.stream(TABLE, "feed") as stream:
            stream.append([{"id": 0, "n": 2}])
        kept = set(frail.keys(log))
        lost_receipt = store(client, {"id": 1, "n": 3}, {"id": 2, "_delete": True}, {"id": 30, "n": 3})
    stop_nodes(frail)
    delete(frail, set(frail.keys(log)) - kept)

    assert TABLE in json.loads(frail.run("accept-loss", "--yes", "--json").stdout)["tables"]
    frail.run("verify")
    frail.start_nodes()
    with connect(frail) as client:
        receipt = store(client, {"id": 3, "n": 4})
        assert_holds(frail, dict.fromkeys(range(20), 1) | {0: 2, 3: 4})
        assert_refused(receipt, lost_receipt)
        assert pairs(receipt.scan(since=kept_receipt.position, changes=True).to_arrow()) == [(0, 2), (3, 4)]
    stop_nodes(frail)
    frail.run("verify")


def test_restores_keep_the_rule_the_markers_and_the_horizon(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as client:
        client.create_table(TABLE, COLUMNS, key="id", version_column="n")
        client.keep_deletes(TABLE, timedelta(days=30))
        early = store(client, *({"id": key, "n": 5} for key in range(1, 4)))
        later = store(client, {"id": 1, "n": 6})
        client.delete(TABLE, "id = 1")
        store(client, {"id": 2, "n": 7, "_delete": True})
        frail.run("backup", "--to", VAULT)
        frail.run("restore", "--from", VAULT, "--table", TABLE, "--as", "shop.again")
        store(client, {"id": 2, "n": 6}, table="shop.again")
        assert_holds(frail, {3: 5}, "shop.again")
        assert client.describe_table("shop.again").keep_deletes == timedelta(days=30)
    stop_nodes(frail)

    frail.run("restore", "--from", VAULT, "--store", NEW)
    serve(frail, NEW)
    with connect(frail) as client:
        receipt = store(client, {"id": 2, "n": 6})
        assert_holds(frail, {3: 5})
        assert client.describe_table(TABLE).keep_deletes == timedelta(days=30)
        assert_refused(receipt, early)
        assert pairs(receipt.scan(since=later.position, changes=True).to_arrow()) == [(2, 7)]


@pytest.mark.parametrize("node", ["old", "new"])
def test_no_table_is_left_without_its_key_before_the_cluster_is_upgraded(frail: FrailCluster, node: str) -> None:
    frail.launcher = str(release(LAST) / "tidewater")
    frail.start_nodes()
    if node == "new":
        stop_nodes(frail)
        frail.launcher = LAUNCHER
        # The level must not rise.
        frail.start_nodes("--failure-timeout=1m")
    frail.launcher = LAUNCHER

    assert b"release 0.5" in frail.run("table", "create", TABLE, "--columns", COLUMNS, "--key", "id", expect=1).stderr
    with connect(frail) as client:
        with pytest.raises(TidewaterError, match=r"release 0\.5"):
            client.create_table(TABLE, {"id": "int64"}, key="id")
        assert client.list_tables() == []
