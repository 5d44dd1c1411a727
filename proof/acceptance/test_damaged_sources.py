"""An object that holds no rows, or a wrong clock, costs a backup or a restore nothing."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from clocks import wrong_clock
from frail import FrailCluster
from harness import wait_until
from repairs import NO_PACKS, TABLE, Writer, create, notes, stop_nodes
from test_backup import NEW, TWO, VAULT, connect, held_at, keys, kill_at, node_refusal, on_key, refusal, serve

CLUSTER = "s3://lake/frail"


def start_with_a_row(frail: FrailCluster) -> None:
    del frail.urls[1]
    frail.start_nodes()
    create(frail)
    Writer(frail).append("row")


def damage(frail: FrailCluster, key: str) -> None:
    content = bytearray(on_key(frail, "GET", key))
    content[len(content) // 2] ^= 4
    on_key(frail, "PUT", key, bytes(content))


def test_a_damaged_entry_of_an_old_restore_stops_no_backup_and_verify_names_it(frail: FrailCluster) -> None:
    start_with_a_row(frail)
    stop_nodes(frail)
    frail.run("restore", "--from", CLUSTER, "--store", NEW)
    frail.env["TIDEWATER_STORE"] = NEW
    last = keys(frail, "new/restore/")[-1]

    damage(frail, last)

    assert frail.json("backup", "--to", VAULT)["rows"] == 1
    assert frail.json("restore", "--from", NEW, "--store", "s3://lake/third")["rows"] == 1
    assert "old cluster's nodes" in refusal(frail, "restore", "--from", NEW, "--store", CLUSTER)
    assert last.removeprefix("new/") in frail.run("verify", expect=1).stdout.decode()
    on_key(frail, "DELETE", last)
    assert frail.json("verify")["sound"]


def test_a_restore_with_a_slow_clock_expires_no_staged_part(frail: FrailCluster) -> None:
    start_with_a_row(frail)
    with connect(frail) as client:
        part = client.stage(TABLE, [{"note": "staged"}])
    stop_nodes(frail)

    right, frail.env = frail.env, frail.env | wrong_clock(-8 * 86_400)
    frail.run("restore", "--from", CLUSTER, "--store", NEW)
    frail.env = right

    serve(frail, NEW, "--sweep-interval=100ms")
    assert notes(frail) == ["row"]
    time.sleep(2)
    with connect(frail) as client, client.transaction(TABLE, "load") as out:
        out.commit("done", parts=[part])
    assert notes(frail) == ["row", "staged"]


@pytest.mark.parametrize("lost", [1, 2])
def test_the_lost_entry_of_a_failed_run_does_not_hide_the_last_backup(frail: FrailCluster, lost: int) -> None:
    start_with_a_row(frail)
    frail.run("backup", "--to", VAULT)
    for run in range(3, 4 + lost):
        with held_at(frail, lambda request: "/vault/index/1-" in request.path, "backup", "--to", VAULT) as backup:
            backup.kill()
            backup.communicate()
        assert keys(frail, "vault/runs/")[-1] == f"vault/runs/{run:012}"

    for run in range(3, 3 + lost):
        on_key(frail, "DELETE", f"vault/runs/{run:012}")

    assert frail.json("restore", "--from", VAULT, "--store", NEW)["rows"] == 1
    assert frail.json("backup", "--to", VAULT)["rows"] == 1


@pytest.mark.parametrize("lost", [[4], [3, 4], [3, 4, 5]])
def test_an_earlier_backup_does_not_stand_in_for_one_whose_entry_is_lost(frail: FrailCluster, lost: list[int]) -> None:
    start_with_a_row(frail)
    frail.run("backup", "--to", VAULT)
    earlier = on_key(frail, "GET", "vault/runs/000000000002")
    frail.run("backup", "--to", VAULT)
    kill_at(frail, "/vault/index/5-", "backup", "--to", VAULT)
    # As if the second run had been killed before it deleted the entries below its last.
    on_key(frail, "PUT", "vault/runs/000000000002", earlier)
    on_key(frail, "PUT", "vault/runs/000000000003", on_key(frail, "GET", "vault/runs/000000000005"))
    on_key(frail, "PUT", "vault/runs/000000000006", on_key(frail, "GET", "vault/runs/000000000005"))

    for run in lost:
        on_key(frail, "DELETE", f"vault/runs/{run:012}")

    assert "runs/000000000004 is missing" in refusal(frail, "restore", "--from", VAULT, "--store", NEW)


def test_no_node_takes_a_backup_that_has_lost_its_reservation(frail: FrailCluster) -> None:
    start_with_a_row(frail)
    frail.run("backup", "--to", VAULT)

    on_key(frail, "DELETE", "vault/stripe")

    assert "holds a backup" in refusal(frail, "bucket", "add", VAULT, "--yes")
    assert "holds a backup" in node_refusal(frail, VAULT)
    assert frail.json("restore", "--from", VAULT, "--store", NEW)["rows"] == 1


@pytest.mark.parametrize("key", ["cluster", "identity", "stripe"])
def test_a_restore_does_without_a_damaged_object_that_describes_the_cluster(frail: FrailCluster, key: str) -> None:
    start_with_a_row(frail)
    stop_nodes(frail)

    damage(frail, f"frail/{key}")

    frail.run("restore", "--from", CLUSTER, "--store", NEW)
    serve(frail, NEW)
    assert notes(frail) == ["row"]


def test_an_added_bucket_stands_in_for_its_damaged_record_but_never_for_the_first(frail: FrailCluster) -> None:
    added, tables = "s3://lake/added", list[str]()

    def fill_another_table() -> list[str]:
        tables.append(f"shop.t{len(tables)}")
        client.create_table(tables[-1], {"note": "string"})
        with client.stream(tables[-1], "job") as stream:
            stream.append([{"note": "row"}])
        client.checkpoint(tables[-1])
        return [key for key in keys(frail, "added/objects/") if key.endswith(".parquet")]

    del frail.urls[1]
    frail.start_nodes()
    frail.run("bucket", "add", added, "--yes")
    with connect(frail) as client:
        wait_until(fill_another_table, "rows in the added bucket")
    stop_nodes(frail)

    damage(frail, "frail/buckets/1")

    assert "Give the added buckets too" in refusal(frail, "restore", "--from", CLUSTER, "--store", NEW, "--yes")
    assert frail.json("restore", "--from", f"{CLUSTER},{added}", "--store", NEW)["rows"] == len(tables)
    on_key(frail, "PUT", "added/stripe", b"garbled")
    assert "garbled" in refusal(frail, "restore", "--from", added, "--store", "s3://lake/other", "--yes")
    serve(frail, NEW)
    with connect(frail) as client:
        for table in tables:
            assert client.scan(table).to_arrow().to_pylist() == [{"note": "row"}]


def test_a_garbled_stripe_lets_no_bucket_be_left_out_or_misplaced(frail: FrailCluster) -> None:
    frail.env["TIDEWATER_STORE"] = TWO
    start_with_a_row(frail)
    stop_nodes(frail)

    on_key(frail, "PUT", "frail/stripe", b"garbled")

    assert "began with 2 buckets" in refusal(frail, "restore", "--from", CLUSTER, "--store", NEW, "--yes")
    swapped = ",".join(reversed(TWO.split(",")))
    assert "bucket 2 of 2" in refusal(frail, "restore", "--from", swapped, "--store", NEW, "--yes")
    frail.run("restore", "--from", TWO, "--store", NEW)
    serve(frail, NEW)
    assert notes(frail) == ["row"]


def test_a_trusting_run_replaces_a_damaged_pack_that_it_must_cut(
    frail: FrailCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    del frail.urls[1]
    monkeypatch.setattr("frail.SETTINGS", ["--row-memory=32MiB", "--request-memory=32MiB", "--metadata-memory=8MiB"])
    one_shard = ("--shards=1", "--shards-per-node=0", "--merge-age=100000h")
    frail.start_nodes(*NO_PACKS, *one_shard)
    for table in (TABLE, "kept.other"):
        create(frail, table=table)
        Writer(frail, table=table).append("row")
    frail.kill_nodes()
    frail.start_nodes("--pack-interval=1s", *one_shard)
    wait_until(lambda: frail.keys("/snapshots/") and frail.keys(r"\.pack$"), "a pack")
    frail.run("backup", "--to", VAULT)
    (pack,) = (key for key in keys(frail, "vault/files/") if key.endswith(".pack"))
    on_key(frail, "PUT", pack, bytes(len(on_key(frail, "GET", pack))))
    frail.run("checkpoint", "kept.other")

    assert frail.json("backup", "--to", VAULT, "--trust-copies")["copies_replaced"] == 1

    assert frail.json("restore", "--from", VAULT, "--store", NEW)["rows"] == 2


def test_so_it_does_one_whose_tables_come_to_lie_in_two_parts_of_the_index(
    frail: FrailCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    del frail.urls[1]
    monkeypatch.setattr("frail.SETTINGS", ["--row-memory=32MiB", "--request-memory=32MiB", "--metadata-memory=8MiB"])
    frail.start_nodes(*NO_PACKS, "--shards=1", "--shards-per-node=0")
    with connect(frail) as client, ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda number: client.create_table(f"earlier.t{number}", {"id": "int64"}), range(1000)))
    for table in (TABLE, "kept.other"):
        create(frail, table=table)
        Writer(frail, table=table).append("row")
    frail.run("backup", "--to", VAULT)
    (pack,) = (key for key in keys(frail, "vault/files/") if key.endswith(".pack"))
    on_key(frail, "PUT", pack, bytes(len(on_key(frail, "GET", pack))))
    # A part lists 1,000 tables, so the first part now takes one of the pack's two.
    frail.run("table", "drop", "earlier.t0", "--yes")

    assert frail.json("backup", "--to", VAULT, "--trust-copies")["copies_replaced"] == 1

    assert frail.json("restore", "--from", VAULT, "--store", NEW)["rows"] == 2
