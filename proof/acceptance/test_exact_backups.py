"""A backup that exits with 0 can be restored, and a restore that does is exact."""

import base64
import itertools
import json
import uuid

import pytest

from clocks import wrong_clock
from frail import FrailCluster
from harness import PATIENCE_S, wait_until
from repairs import NO_PACKS, TABLE, Writer, await_heartbeats, create, delete, notes, post, stop_nodes
from test_backup import NEW, VAULT, connect, keys, kill_at, objects, on_key, paused_at, refusal, serve

CLUSTER = "s3://lake/frail"
BACK_UP = ("backup", "--to", VAULT)


@pytest.mark.parametrize("source", [VAULT, CLUSTER])
def test_a_finished_restore_is_not_repeated_once_its_source_has_changed(frail: FrailCluster, source: str) -> None:
    def restore(place: str) -> tuple[str, ...]:
        return "restore", "--from", source, "--store", f"{NEW}-{place}"

    frail.start_nodes()
    create(frail)
    Writer(frail).append("first")
    stop_nodes(frail)
    frail.run(*BACK_UP)
    unfinished = {"begun": r"\.pack$", "copied": "/snapshots/"}
    finished = {"finished": "/identity$", "opening": "/cluster$"}
    for place, path in (unfinished | finished).items():
        kill_at(frail, path, *restore(place))
    assert frail.json(*restore("whole"))["rows"] == frail.json(*restore("whole"))["rows"] == 1

    frail.start_nodes()
    Writer(frail).append("second")
    stop_nodes(frail)
    frail.run(*BACK_UP)

    for place in (*finished, "whole"):
        assert "another state" in refusal(frail, *restore(place))
    for place in unfinished:
        frail.run(*restore(place))
        serve(frail, f"{NEW}-{place}")
        assert notes(frail) == ["first", "second"]
        stop_nodes(frail)


def test_a_backup_replaces_each_of_its_copies_that_is_damaged(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    create(frail)
    writer = Writer(frail)
    writer.append("merged")
    post(frail, f"{TABLE}/checkpoint")
    writer.append("logged")
    with connect(frail) as client:
        part = client.stage(TABLE, [{"note": "staged"}])
    stop_nodes(frail)
    frail.run(*BACK_UP)

    for damage in (lambda data: data[: len(data) // 2], lambda data: data[:20] + bytes([data[20] ^ 1]) + data[21:]):
        copies = objects(frail, "vault/files/")
        for key, data in copies.items():
            on_key(frail, "PUT", key, damage(data))
        report = frail.json(*BACK_UP, "--keep-runs=0s")
        assert sorted(objects(frail, "vault/files/").values()) == sorted(copies.values())
        assert report["copies_replaced"] == len(copies)

    # An earlier run names the old copies, so those are put right too.
    for number, key in enumerate(objects(frail, "vault/files/")):
        if number % 2:
            on_key(frail, "PUT", key, b"damaged")
        else:
            on_key(frail, "DELETE", key)
    frail.run(*BACK_UP)
    assert frail.json("restore", "--from", VAULT, "--run", str(report["run"]), "--store", f"{NEW}-earlier")["rows"] == 2

    paths: list[str] = []
    frail.proxy.mischief = lambda request: paths.append(request.path)
    frail.run(*BACK_UP, "--trust-copies")
    assert not [path for path in paths if path.endswith((".parquet", ".pack"))]

    frail.run("restore", "--from", VAULT, "--store", NEW)
    serve(frail, NEW)
    with connect(frail) as client, client.transaction(TABLE, "load") as out:
        out.commit("done", parts=[part])
    assert notes(frail) == ["logged", "merged", "staged"]


def test_a_staged_part_is_never_left_out_in_silence(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    before = set(frail.keys("tables/"))
    with connect(frail) as client:
        client.stage(TABLE, [{"note": "staged"}])
    stop_nodes(frail)
    frail.run(*BACK_UP)
    copies = keys(frail, "vault/files/")
    delete(frail, set(frail.keys("tables/")) - before)

    frail.run(*BACK_UP)
    assert keys(frail, "vault/files/") == copies
    assert "the cluster is damaged" in refusal(frail, "backup", "--to", f"{VAULT}-2")

    on_key(frail, "DELETE", next(key for key in copies if key.endswith(".parquet")))
    assert b"the staged part" in frail.run("restore", "--from", VAULT, "--store", NEW, expect=1).stdout


def test_a_restore_says_what_falling_back_to_an_earlier_version_costs(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    Writer(frail).append("kept")
    with connect(frail) as client:
        client.checkpoint(TABLE)
        client.stage(TABLE, [{"note": "staged"}])
        client.add_column(TABLE, "more", "long")
        version = client.checkpoint(TABLE).metadata_location.removeprefix(f"{CLUSTER}/")
    stop_nodes(frail)
    content = frail.on_object("GET", version)
    delete(frail, [version])
    restore = ("restore", "--from", CLUSTER, "--store", NEW)

    said = frail.run(*restore, expect=1).stdout.decode()

    assert all(words in said for words in (version, "1 staged part", "bad_position"))
    frail.run(*restore, "--yes")
    frail.on_object("PUT", version, content)
    assert "went on without" in refusal(frail, *restore)


def test_a_part_that_a_later_backup_has_as_rows_is_restored_from_that(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    with connect(frail) as client, client.transaction(TABLE, "load") as out:
        part = client.stage(TABLE, [{"note": "staged"}])
        frail.run(*BACK_UP)
        out.commit("done", parts=[part])
    restore = ("restore", "--from", VAULT, "--store", NEW, "--json")

    with paused_at(frail, lambda request: request.path.endswith("files.list"), *restore) as slow:
        frail.run(*BACK_UP, "--keep-runs=0s")

    report = json.loads(slow.communicate(timeout=PATIENCE_S)[0])
    assert (report["rows"], report["losses"]) == (1, [])


def test_a_restored_cluster_still_tells_a_repeated_batch_of_a_part_from_other_rows(frail: FrailCluster) -> None:
    def stage(part: str, note: str) -> str | None:
        table_id = frail.call({"op": "describe_table", "table": TABLE})["definition"]["id"]
        place = {"table": TABLE, "table_id": table_id, "stream": part, "purpose": "part"}
        zeros = dict.fromkeys(("tablet", "token", "offset", "sequence", "schema_id"), 0)
        rows = base64.b64encode(json.dumps({"note": note}).encode()).decode()
        return frail.call({"op": "append", **place, **zeros, "format": "jsonl", "rows": rows}).get("code")

    frail.start_nodes()
    create(frail)
    staged, committed = str(uuid.uuid4()), str(uuid.uuid4())
    assert stage(staged, "first") is stage(committed, "first") is None
    with connect(frail) as client, client.transaction(TABLE, "load") as out:
        out.commit("done", parts=[f"{committed}.1"])
    stop_nodes(frail)
    frail.run(*BACK_UP)
    frail.run("restore", "--from", VAULT, "--store", NEW)
    serve(frail, NEW)

    assert stage(staged, "first") is stage(committed, "first") is None
    assert (stage(staged, "other"), stage(committed, "other")) == ("offset_overlap", "commit_forgotten")


def test_added_buckets_in_the_wrong_order_are_refused(frail: FrailCluster) -> None:
    frail.start_nodes()
    for name in ("one", "two"):
        frail.run("bucket", "add", f"s3://lake/{name}", "--yes")
    names = map("shop.t{}".format, itertools.count())
    with connect(frail) as client:
        wait_until(
            lambda: client.create_table(next(names), {"id": "int64"}) and keys(frail, "two/objects/"),
            "a table in the last bucket",
        )
    stop_nodes(frail)

    swapped = refusal(frail, "restore", "--from", f"{CLUSTER},s3://lake/two,s3://lake/one", "--store", NEW)

    assert "in the order" in swapped
    frail.run("restore", "--from", f"{CLUSTER},s3://lake/one,s3://lake/two", "--store", NEW)


def test_a_resumed_restore_gives_a_part_its_whole_time(frail: FrailCluster) -> None:
    frail.start_nodes()
    create(frail)
    with connect(frail) as client:
        part = client.stage(TABLE, [{"note": "staged"}])
    stop_nodes(frail)
    restore = ("restore", "--from", CLUSTER, "--store", NEW)
    today, frail.env = frail.env, frail.env | wrong_clock(-30 * 86_400)
    kill_at(frail, "/snapshots/", *restore)
    frail.env = today

    frail.run(*restore)

    serve(frail, NEW, "--sweep-interval=100ms")
    await_heartbeats(frail)
    with connect(frail) as client, client.transaction(TABLE, "load") as out:
        out.commit("done", parts=[part])
    assert notes(frail) == ["staged"]
