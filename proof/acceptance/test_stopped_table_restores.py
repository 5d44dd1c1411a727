"""However a restore of one table was stopped, the next gives what a first would, or refuses."""

import json
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from uuid import uuid4

import pyarrow as pa
import pytest
import tidewater

from frail import FrailCluster, StoreRequest
from harness import PATIENCE_S
from repairs import post, stop_nodes
from test_backup import connect, held_at, keys, on_key, paused_at, refusal
from test_posted_rows import answer_to

TABLE = "shop.orders"
MONDAY, TUESDAY = "s3://lake/monday", "s3://lake/tuesday"
# More than the log objects that name the new table before its restore has finished.
STEPS = 18


def work_a_day(frail: FrailCluster, client: tidewater.Client, table: str, day: int) -> None:
    """One row by each kind of writer. It is safe to repeat."""
    with client.stream(table, f"load-{day}") as stream:
        if stream.cursor is None:
            stream.append([{"id": 10 * day}], cursor="done")
    with client.transaction(table, f"job-{day}") as out:
        if out.cursor is None:
            out.append([{"id": 10 * day + 1}])
            out.commit("done")
    assert answer_to(frail, table, f"post-{day}", {"id": 10 * day + 2}) == "stored"


def back_up_monday(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as client:
        client.create_table(TABLE, {"number": "int64"}, tablets=2)
        client.rename_column(TABLE, "number", "id")
        work_a_day(frail, client, TABLE, 1)
        client.checkpoint(TABLE)
    frail.run("backup", "--to", MONDAY)


def restore(source: str, name: str = TABLE) -> tuple[str, ...]:
    return "restore", "--from", source, "--table", TABLE, "--as", name


def ids(client: tidewater.Client, table: str) -> list[int]:
    return sorted(client.scan(table).to_arrow()["id"].to_pylist())


def definition(frail: FrailCluster, table: str) -> dict[str, Any]:
    return frail.call({"op": "describe_table", "table": table})["definition"]


def reads_rows(request: StoreRequest) -> bool:
    return request.method == "GET" and "/monday/" in request.path and request.path.endswith(".parquet")


def test_a_run_from_another_backup_keeps_nothing_of_one_that_was_killed_at_any_step(frail: FrailCluster) -> None:
    def kill_at_its_step(request: StoreRequest) -> None:
        for name, process in list(running.items()):
            if "/log/" in request.path and name.encode() in request.body:
                logged[name] += 1
                if logged[name] == steps[name]:
                    process.kill()
                    process.wait()

    def kill_and_repeat(name: str) -> bool:
        running[name] = frail.spawn(*restore(TUESDAY, name))
        running[name].wait(PATIENCE_S)
        with frail.spawn(*restore(MONDAY, name), stderr=subprocess.PIPE) as repeat:
            said = repeat.communicate(timeout=PATIENCE_S)[1]
        if repeat.returncode == 0:
            assert ids(client, name) == [10, 11, 12]
            assert client.list_streams(name) == client.list_streams("fresh.copy")
            assert client.list_transactions(name) == client.list_transactions("fresh.copy")
            assert all(definition(frail, name)[part] == fresh[part] for part in ("schemas", "rules"))
        else:
            assert b"already exists" in said or b"has finished" in said
            assert ids(client, name) == [10, 11, 12, 20, 21, 22]
        for day in (1, 2):
            work_a_day(frail, client, name, day)
        assert ids(client, name) == [10, 11, 12, 20, 21, 22]
        return repeat.returncode == 0

    back_up_monday(frail)
    steps = {f"step{step:02}.copy": step for step in range(1, STEPS + 1)}
    running: dict[str, subprocess.Popen] = {}
    logged: Counter[str] = Counter()
    with connect(frail) as client, ThreadPoolExecutor(3) as pool:
        work_a_day(frail, client, TABLE, 2)
        frail.run("backup", "--to", TUESDAY)
        frail.run(*restore(MONDAY, "fresh.copy"))
        fresh = definition(frail, "fresh.copy")
        frail.proxy.mischief = kill_at_its_step

        assert set(pool.map(kill_and_repeat, steps)) == {True, False}

    stop_nodes(frail)
    assert frail.json("verify")["sound"]


def test_a_half_restored_table_takes_no_writer_and_passes_for_no_whole_one(frail: FrailCluster) -> None:
    back_up_monday(frail)
    frail.run("table", "drop", TABLE, "--yes")
    with held_at(frail, reads_rows, *restore(MONDAY)) as killed:
        killed.kill()
        killed.communicate()
    half = definition(frail, TABLE)

    shut = "until its restore has finished"
    assert shut in answer_to(frail, TABLE, "post-1", {"id": 12})
    with connect(frail) as client:
        for write in (client.stream, client.transaction):
            with pytest.raises(tidewater.TidewaterError, match=shut):
                write(TABLE, "load-1")
        with pytest.raises(tidewater.TidewaterError, match=shut):
            client.stage(TABLE, [{"id": 0}])
    assert "is being restored from the last backup" in refusal(frail, "backup", "--to", MONDAY, "--keep-dropped=0s")
    frail.run("backup", "--to", TUESDAY)
    assert "had not finished" in refusal(frail, *restore(TUESDAY, "shop.copy"))
    stop_nodes(frail)
    assert b"has not finished" in frail.run("verify", expect=1).stdout

    frail.start_nodes()
    assert shut in post(frail, f"{TABLE}/streams/load-2/open")["message"]
    frail.run(*restore(MONDAY))
    whole = definition(frail, TABLE)
    late = {"op": "drop_table", "table": TABLE, "table_id": whole["id"], "restoring": half["rules"]["restoring"]}
    assert frail.call(late)["code"] == "table_exists"
    assert frail.count(TABLE) == frail.json("backup", "--to", MONDAY)["rows"] == 3


def test_a_backup_that_began_first_keeps_a_dropped_table_that_is_being_restored(frail: FrailCluster) -> None:
    def writes_its_index(request: StoreRequest) -> bool:
        return request.method == "PUT" and "/monday/index" in request.path

    back_up_monday(frail)
    with connect(frail) as client:
        client.drop_table(TABLE)
        # A table of several tablets is indexed only once every shard has been read.
        client.create_table("shop.other", {"id": "int64"}, tablets=2)

    with (
        paused_at(frail, writes_its_index, "backup", "--to", MONDAY, "--keep-dropped=0s") as backup,
        held_at(frail, reads_rows, *restore(MONDAY)) as killed,
    ):
        killed.kill()
        killed.communicate()

    assert b"is being restored from the last backup" in backup.communicate(timeout=PATIENCE_S)[1]
    assert backup.returncode == 1
    frail.run(*restore(MONDAY))
    assert frail.count(TABLE) == 3


def test_a_restore_goes_on_with_a_later_backup_and_leaves_nothing_of_a_damaged_one(frail: FrailCluster) -> None:
    back_up_monday(frail)
    with connect(frail) as client:
        client.delete(TABLE, "id < 20")
        work_a_day(frail, client, TABLE, 2)
        client.delete(TABLE, "id = 20")

    with paused_at(frail, reads_rows, *restore(MONDAY, "shop.copy"), "--json") as slow:
        frail.run("backup", "--to", MONDAY, "--keep-runs=0s")

    said, complaint = slow.communicate(timeout=PATIENCE_S)
    assert slow.returncode == 0, complaint
    assert json.loads(said)["rows"] == frail.count("shop.copy") == 2

    on_key(frail, "DELETE", next(key for key in keys(frail, "monday/") if key.endswith(".parquet")))
    assert "does not hold all" in refusal(frail, *restore(MONDAY, "shop.broken"))
    with connect(frail) as client:
        assert client.list_tables() == ["shop.copy", TABLE]


def test_a_table_comes_back_with_its_whole_definition_and_only_under_a_free_name(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as client:
        buyer = pa.struct({"first name": pa.string(), "tags": pa.list_(pa.struct({"a": pa.int32(), "b": pa.int32()}))})
        columns = {"at": "timestamp[us]", "at_day": "date32", "amt": "int32", "card": "string", "buyer": buyer}
        client.create_table(TABLE, columns, partition_by=["bucket(2, amt)"])
        client.rename_column(TABLE, "amt", "amount")
        client.partition_by(TABLE, ["day(at)"])
        client.drop_column(TABLE, "card")
        client.rename_column(TABLE, 'buyer."first name"', "name")
        client.drop_column(TABLE, "buyer.tags.element.b")
        client.add_column(TABLE, "note", "string")
        client.widen_column(TABLE, "amount", "long")
        client.add_column(TABLE, '"a.list"', pa.list_(pa.field("element", pa.int32(), nullable=False)))
        frail.run("table", "allow-null", TABLE, '"a.list".element')
        client.sort_by(TABLE, ["amount desc"])
        client.gain_columns(TABLE)
        frail.run("backup", "--to", MONDAY)
        frail.run("namespace", "retention", "other", "--column", "at", "--keep", "1d", "--yes")

        frail.run(*restore(MONDAY, "other.copy"))

        old, new = definition(frail, TABLE), definition(frail, "other.copy")
        for each in (old, new):
            del each["name"], each["id"], each["rules"]["revision"], each["rules"]["sorting"]["id"]
        assert new == old
        assert "was renamed" in answer_to(frail, "other.copy", "first", {"amt": 1})
        assert "was dropped" in answer_to(frail, "other.copy", "second", {"card": 1})

    frail.run("table", "create", "shop.empty", "--like", TABLE)
    assert "already exists" in refusal(frail, *restore(MONDAY, "shop.empty"))


def test_a_restore_writes_no_version_for_each_schema_that_the_table_has_had(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as client:
        client.create_table(TABLE, {"id": "int64"}, tablets=2)
        for number in range(20):
            client.add_column(TABLE, f"note_{number}", "string")
    frail.run("backup", "--to", MONDAY)
    before = set(frail.keys("metadata.json$"))

    frail.run(*restore(MONDAY, "shop.copy"))

    assert len(set(frail.keys("metadata.json$")) - before) < 5
    assert definition(frail, "shop.copy")["schemas"][:21] == definition(frail, TABLE)["schemas"]


def test_a_job_cannot_take_a_restores_name_in_a_table_without_rows(frail: FrailCluster) -> None:
    frail.start_nodes()
    frail.run("table", "create", TABLE, "--columns", "id long")
    name = f"restore-{uuid4()}"

    assert "another name" in post(frail, f"{TABLE}/transactions/{name}/open").get("message", "")
    assert "another name" in refusal(frail, "transaction", "open", TABLE, name)
    with connect(frail) as client:
        with pytest.raises(tidewater.TidewaterError, match="another name"):
            client.transaction(TABLE, name)
        assert client.list_transactions(TABLE) == []
    bare = {"op": "open_transaction", "table": TABLE, "name": name, "token": 1, "replaces": 0}
    assert "another name" in frail.call(bare).get("message", "")


def test_no_user_makes_or_removes_the_sign_of_a_restore(frail: FrailCluster) -> None:
    back_up_monday(frail)
    frail.run(*restore(MONDAY, "shop.copy"))

    with connect(frail) as client:
        (run,) = [each.name for each in client.list_transactions("shop.copy") if each.name.startswith("restore-")]
        with pytest.raises(tidewater.TidewaterError, match="must stay"):
            client.delete_transaction("shop.copy", run)
        with pytest.raises(tidewater.TidewaterError, match="another name"):
            client.transaction(TABLE, run)
        with client.transaction(TABLE, "restore-monday") as out:
            out.commit("done")
