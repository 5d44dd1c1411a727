"""A backup outlasts a mistaken drop, and holds the input of every job whose output it holds."""

import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import unquote
from uuid import uuid4

import pytest
from pyiceberg.catalog.rest import RestCatalog

from clocks import wrong_clock
from frail import FrailCluster, StoreRequest, behave
from harness import PATIENCE_S, wait_until
from repairs import NO_PACKS, TABLE, Writer, create, notes, shards_of
from test_backup import NEW, VAULT, connect, keys, objects, on_key, refusal, serve
from test_stopped_table_restores import TABLE as ORDERS
from test_stopped_table_restores import paused_at


def index_of(frail: FrailCluster) -> list[str]:
    return sorted(keys(frail, f"{VAULT.removeprefix('s3://lake/')}/index/"))


def reads_a_copy(request: StoreRequest) -> bool:
    return request.method == "GET" and "/vault/files/" in request.path


def delay_the_first_part(request: StoreRequest) -> None:
    """It has the table that was dropped last, so a run then keeps the other one first."""
    if request.method == "GET" and "/index/" in request.path and request.path.endswith("-0"):
        time.sleep(1)


def test_a_dropped_table_stays_in_the_backup_until_its_time_is_up(frail: FrailCluster) -> None:
    frail.start_nodes()
    for note in ("first", "second"):
        create(frail, "--tablets", "2")
        Writer(frail).append(f"{note} merged")
        frail.run("checkpoint", TABLE)
        Writer(frail).append(f"{note} unmerged")
        frail.run("backup", "--to", VAULT)
        frail.run("table", "drop", TABLE, "--yes")
    frail.proxy.mischief = delay_the_first_part
    assert frail.json("backup", "--to", VAULT)["tables"] == 0
    frail.proxy.mischief = behave
    assert frail.json("backup", "--to", VAULT)["tables"] == 0
    one = ("restore", "--from", VAULT, "--table", TABLE, "--as")

    frail.run(*one, "back.second")
    frail.run(*one, "back.first", "--dropped", "2")

    for note in ("first", "second"):
        assert notes(frail, f"back.{note}") == [f"{note} merged", f"{note} unmerged"]
        frail.run("table", "drop", f"back.{note}", "--yes")
    assert frail.json("restore", "--from", VAULT, "--store", NEW)["tables"] == 0
    frail.run("backup", "--to", VAULT, "--keep-dropped", "1ms")
    assert "has no table" in refusal(frail, *one, "back.none")
    assert not keys(frail, f"{VAULT.removeprefix('s3://lake/')}/files/")


def test_a_jobs_input_is_read_again_if_its_output_is_further_on(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    create(frail)
    create(frail, "--tablets", "2", table="job.output")
    writer = Writer(frail)
    writer.append("early")

    def copies_the_input(request: StoreRequest) -> bool:
        return request.method == "PUT" and "/logged/" in request.path

    with paused_at(frail, copies_the_input, "backup", "--to", VAULT, "--json") as backup:
        writer.append("late")
        with connect(frail) as client, client.transaction("job.output", "job") as out:
            out.commit(client.checkpoint(TABLE).position)

    backed_up = json.loads(backup.communicate(timeout=PATIENCE_S)[0])
    restored = frail.json("restore", "--from", VAULT, "--store", NEW)
    for report in (backed_up, restored):
        assert (report["tables"], report["rows"]) == (2, 2)
        assert not report.get("cursors_ahead")
    frail.kill_nodes()
    serve(frail, NEW)
    assert notes(frail) == ["early", "late"]


@pytest.mark.parametrize("formerly", ["absent", "another table"])
def test_a_backup_holds_a_jobs_input_that_was_made_while_it_ran(frail: FrailCluster, formerly: str) -> None:
    frail.start_nodes(*NO_PACKS)
    (first_shard,) = create(frail)
    if formerly == "absent":
        frail.run("table", "drop", TABLE, "--yes")
    names = (f"kept.other{number}" for number in range(99))
    neighbour = next(name for name in names if create(frail, table=name) == [first_shard])
    Writer(frail, table=neighbour).append("any")
    create(frail, "--tablets", "2", table="job.output")

    def copies_the_neighbour(request: StoreRequest) -> bool:
        return request.method == "PUT" and "/logged/" in request.path

    # Commands start slowly on a crowded machine, and a backup that is paused for 30 s gives up on the store.
    with connect(frail) as client, paused_at(frail, copies_the_neighbour, "backup", "--to", VAULT) as backup:
        if formerly != "absent":
            client.drop_table(TABLE)
        client.create_table(TABLE, {"note": "string"})
        Writer(frail).append("input")
        with client.transaction("job.output", "job") as out:
            out.commit(client.checkpoint(TABLE).position)
    errors = backup.communicate(timeout=PATIENCE_S)[1]
    assert backup.returncode == 0, errors

    restored = frail.json("restore", "--from", VAULT, "--store", NEW)

    assert not restored.get("cursors_ahead")
    assert restored["rows"] == 2


@pytest.mark.parametrize("length", [2, 13])
def test_a_backup_holds_the_inputs_of_jobs_in_a_circle_that_never_rest(frail: FrailCluster, length: int) -> None:
    tables = [f"circle.table{number}" for number in range(length)]
    one_at_a_time, parts, stop = threading.Lock(), set[str](), threading.Event()

    def run_each_job() -> None:
        with one_at_a_time:
            for source, output in zip(tables, [*tables[1:], tables[0]], strict=True):
                with client.stream(output, "job") as out:
                    out.append([{"note": str(uuid4())}], cursor=client.checkpoint(source).position)

    def run_them_at_each_reading(request: StoreRequest) -> None:
        # A slow upload is sent again. If each copy ran the jobs, they would queue until the backup gave up.
        if request.method == "PUT" and "/vault/index/" in request.path and request.path not in parts:
            parts.add(request.path)
            run_each_job()
        # Logs that are read at the same moment would fit by luck, so one is always read late.
        if f"shards/{late}/log/" in unquote(request.path) and "list-type" in request.path:
            time.sleep(0.5)

    def keep_running() -> None:
        while not stop.wait(0.01):
            run_each_job()

    frail.start_nodes(*NO_PACKS)
    with connect(frail) as client, ThreadPoolExecutor() as pool:
        for number, table in enumerate(tables):
            client.create_table(table, {"note": "string"}, tablets=1 + number % 2 * 2)
        run_each_job()
        late = shards_of(frail, tables[0])[0]
        assert late != shards_of(frail, tables[-1])[0]
        frail.proxy.mischief = run_them_at_each_reading
        jobs = pool.submit(keep_running)
        try:
            backed_up = frail.json("backup", "--to", VAULT)
        finally:
            stop.set()
        jobs.result()

    restored = frail.json("restore", "--from", VAULT, "--store", NEW)

    assert not restored.get("cursors_ahead")
    assert restored["rows"] == backed_up["rows"] >= length
    assert frail.json("verify", "--store", NEW)["sound"]


def test_a_restore_from_a_running_cluster_reads_a_jobs_input_again(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    create(frail)
    create(frail, "--tablets", "2", table="job.output")
    writer = Writer(frail)
    writer.append("early")

    def copies_the_input(request: StoreRequest) -> bool:
        return (
            request.method == "PUT"
            and request.path.startswith(NEW.removeprefix("s3:/"))
            and "rows.pack" in request.path
        )

    with paused_at(frail, copies_the_input, "restore", "--from", "s3://lake/frail", "--store", NEW, "--json") as slow:
        writer.append("late")
        with connect(frail) as client, client.transaction("job.output", "job") as out:
            out.commit(client.checkpoint(TABLE).position)

    report = json.loads(slow.communicate(timeout=PATIENCE_S)[0])
    assert (report["tables"], report["rows"]) == (2, 2)
    assert not report.get("cursors_ahead")
    frail.kill_nodes()
    serve(frail, NEW)
    assert notes(frail) == ["early", "late"]


def test_a_backup_after_a_mistaken_delete_keeps_the_run_before_it(frail: FrailCluster) -> None:
    def kept() -> list[tuple[int, int]]:
        return [(each["run"], each["rows"]) for each in frail.json("restore", "--from", VAULT, "--list-runs")["runs"]]

    del frail.urls[1]
    frail.start_nodes()
    create(frail)
    runs = []
    for note in ("erased", "first", "second"):
        Writer(frail).append(note)
        frail.run("checkpoint", TABLE)
        runs.append(frail.json("backup", "--to", VAULT)["run"])
        frail.run("delete", TABLE, "--where", f"note = '{note}'", "--yes")
    last = frail.json("backup", "--to", VAULT)["run"]
    assert kept() == [(last, 0), *((run, 1) for run in reversed(runs))]

    frail.run("restore", "--from", VAULT, "--run", str(runs[1]), "--table", TABLE, "--as", "back.first")
    assert notes(frail, "back.first") == ["first"]
    assert frail.json("restore", "--from", VAULT, "--run", str(runs[2]), "--store", NEW)["rows"] == 1
    assert "another state" in refusal(frail, "restore", "--from", VAULT, "--run", str(runs[1]), "--store", NEW)
    assert "only a backup has runs" in refusal(frail, "restore", "--from", NEW, "--list-runs")

    frail.run("table", "drop", "back.first", "--yes")
    with paused_at(
        frail, reads_a_copy, "restore", "--from", VAULT, "--run", str(runs[0]), "--table", TABLE, "--as", "back.late"
    ) as late:
        only = frail.json("backup", "--to", VAULT, "--keep-runs=0s", "--keep-dropped=0s")["run"]
    assert "still keeps" in late.communicate(timeout=PATIENCE_S)[1].decode()
    assert kept() == [(only, 0)]
    assert not [key for key in keys(frail, "vault/files/") if key.endswith(".parquet")]


def back_up_a_drop(frail: FrailCluster) -> None:
    del frail.urls[1]
    frail.start_nodes()
    create(frail)
    Writer(frail).append("row")
    frail.run("backup", "--to", VAULT)
    frail.run("table", "drop", TABLE, "--yes")
    frail.run("backup", "--to", VAULT)


def test_a_backup_does_not_give_up_dropped_tables_whose_index_is_lost(frail: FrailCluster) -> None:
    back_up_a_drop(frail)

    on_key(frail, "DELETE", index_of(frail)[-1])

    assert "lists dropped tables" in refusal(frail, "backup", "--to", VAULT)
    assert keys(frail, f"{VAULT.removeprefix('s3://lake/')}/files/")
    frail.run("backup", "--to", VAULT, "--keep-dropped", "0s")


@pytest.mark.parametrize("kind", [".parquet", ".pack", ".avro", ".metadata.json"])
def test_a_backup_checks_its_copies_of_a_dropped_table(frail: FrailCluster, kind: str) -> None:
    del frail.urls[1]
    frail.start_nodes(*NO_PACKS)
    create(frail)
    writer = Writer(frail)
    writer.append("merged")
    frail.run("checkpoint", TABLE)
    writer.append("logged")
    frail.run("backup", "--to", VAULT)
    frail.run("table", "drop", TABLE, "--yes")
    key, whole = next(copy for copy in objects(frail, "vault/files/").items() if copy[0].endswith(kind))

    on_key(frail, "PUT", key, whole[:20] + bytes([whole[20] ^ 1]) + whole[21:])
    assert f"{key} belongs to the dropped table {TABLE}" in refusal(frail, "backup", "--to", VAULT)
    on_key(frail, "DELETE", key)
    assert key in refusal(frail, "backup", "--to", VAULT, "--trust-copies")

    on_key(frail, "PUT", key, whole)
    frail.run("backup", "--to", VAULT)
    frail.run("restore", "--from", VAULT, "--table", TABLE)
    assert notes(frail) == ["logged", "merged"]


def test_a_lost_part_of_the_index_stops_a_backup_only_if_a_table_of_it_may_have_been_dropped(
    frail: FrailCluster,
) -> None:
    del frail.urls[1]
    frail.start_nodes(*NO_PACKS)
    create(frail)
    Writer(frail).append("only copy")
    frail.run("checkpoint", TABLE)
    frail.run("backup", "--to", VAULT)
    for key in index_of(frail):
        on_key(frail, "DELETE", key)
    frail.run("backup", "--to", VAULT)
    frail.run("table", "drop", TABLE, "--yes")
    create(frail)
    index = objects(frail, "vault/index/")
    for key in index:
        on_key(frail, "DELETE", key)

    assert "may have been dropped" in refusal(frail, "backup", "--to", VAULT)

    for key, part in index.items():
        on_key(frail, "PUT", key, part)
    frail.run("backup", "--to", VAULT)
    frail.run("restore", "--from", VAULT, "--table", TABLE, "--dropped", "1", "--as", "kept.back")
    assert notes(frail, "kept.back") == ["only copy"]


def test_a_restore_that_starts_over_keeps_to_its_table_though_another_has_the_name(
    frail: FrailCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    del frail.urls[1]
    monkeypatch.setattr("frail.SETTINGS", ["--row-memory=32MiB", "--request-memory=32MiB", "--metadata-memory=8MiB"])
    frail.start_nodes(*NO_PACKS, "--shards=1", "--shards-per-node=0")
    for table in (TABLE, "kept.other"):
        create(frail, table=table)
        Writer(frail, table=table).append("first")
    frail.run("backup", "--to", VAULT)
    frail.run("table", "drop", TABLE, "--yes")
    create(frail)
    Writer(frail).append("second")

    with paused_at(frail, reads_a_copy, "restore", "--from", VAULT, "--table", TABLE, "--as", "kept.back") as slow:
        frail.run("backup", "--to", VAULT, "--keep-runs=0s")

    errors = slow.communicate(timeout=PATIENCE_S)[1]
    assert slow.returncode == 0, errors
    assert notes(frail, "kept.back") == ["first"]


def test_a_dropped_table_keeps_no_other_tables_rows_in_the_backup(
    frail: FrailCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def holds(note: bytes) -> bool:
        return any(note in copy for copy in objects(frail, "vault/files/").values())

    del frail.urls[1]
    monkeypatch.setattr("frail.SETTINGS", ["--row-memory=32MiB", "--request-memory=32MiB", "--metadata-memory=8MiB"])
    frail.start_nodes(*NO_PACKS, "--shards=1", "--shards-per-node=0")
    for table, note in ((ORDERS, "ZQ-erased"), (TABLE, "dropped"), ("web.views", "ZQ-erased")):
        create(frail, table=table)
        Writer(frail, table=table).append(note)
    frail.run("backup", "--to", VAULT)
    assert holds(b"ZQ-erased")
    for table in (ORDERS, "web.views"):
        frail.run("delete", table, "--where", "note = 'ZQ-erased'", "--yes")
    frail.run("table", "drop", TABLE, "--yes")

    frail.run("backup", "--to", VAULT, "--keep-runs=0s")

    assert not holds(b"ZQ-erased")
    frail.run("restore", "--from", VAULT, "--table", TABLE)
    assert notes(frail) == ["dropped"]


def test_a_restored_table_forgets_a_replacements_filter_though_it_is_idle(frail: FrailCluster) -> None:
    def properties() -> bytes:
        version = frail.json("checkpoint", TABLE)["metadata_location"]
        return on_key(frail, "GET", version.removeprefix("s3://lake/"))

    del frail.urls[1]
    frail.start_nodes("--history=10s")
    create(frail)
    for note in ("kept", "ZQ-erased"):
        Writer(frail).append(note)
    with connect(frail) as client, client.transaction(TABLE, "erase") as out:
        out.commit("done", replace="note = 'ZQ-erased'")
    frail.kill_nodes()
    frail.run("restore", "--from", "s3://lake/frail", "--store", NEW)

    serve(frail, NEW, "--history=10s", "--sweep-interval=100ms")

    wait_until(lambda: b"ZQ-erased" not in properties(), "the filter to go")
    assert notes(frail) == ["kept"]


def test_a_backup_whose_last_run_is_lost_does_not_start_its_numbers_again(frail: FrailCluster) -> None:
    back_up_a_drop(frail)
    ((key, entry),) = objects(frail, "vault/runs/").items()

    on_key(frail, "DELETE", key)

    assert "has lost the entry" in refusal(frail, "backup", "--to", VAULT)
    on_key(frail, "PUT", key, entry)
    frail.run("backup", "--to", VAULT)
    frail.run("restore", "--from", VAULT, "--table", TABLE)
    assert notes(frail) == ["row"]


def test_a_restore_of_a_dropped_table_starts_over_when_a_backup_ends(
    frail: FrailCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Two dropped tables with the same rows come to share one copy. Either's may go, so both are being restored."""
    del frail.urls[1]
    monkeypatch.setattr("frail.SETTINGS", ["--row-memory=32MiB", "--request-memory=32MiB", "--metadata-memory=8MiB"])
    frail.start_nodes(*NO_PACKS, "--shards=1", "--shards-per-node=0")
    create(frail, table="kept.other")
    Writer(frail, table="kept.other").append("other")
    restore = ("restore", "--from", VAULT, "--table", TABLE, "--dropped", "1", "--as")
    backup = ("backup", "--to", VAULT, "--keep-runs=0s")

    def load_and_drop() -> None:
        create(frail)
        Writer(frail).append("same")
        frail.run(*backup)
        frail.run("table", "drop", TABLE, "--yes")
        frail.run(*backup)

    load_and_drop()
    with paused_at(frail, reads_a_copy, *restore, "kept.first") as first:
        load_and_drop()
        with paused_at(frail, reads_a_copy, *restore, "kept.second") as second:
            frail.run(*backup)

    errors = b"".join(slow.communicate(timeout=PATIENCE_S)[1] for slow in (first, second))
    for name, slow in (("kept.first", first), ("kept.second", second)):
        if slow.returncode != 0:
            frail.run(*restore, name)
        assert notes(frail, name) == ["same"]
    assert b"does not hold all" not in errors


@pytest.mark.parametrize("harm", ["DELETE", "PUT"])
def test_a_backup_outlives_the_object_that_reserves_its_prefix(frail: FrailCluster, harm: str) -> None:
    back_up_a_drop(frail)
    reservation = on_key(frail, "GET", "vault/stripe")

    on_key(frail, harm, "vault/stripe", b"garbled" if harm == "PUT" else b"")

    frail.run("restore", "--from", VAULT, "--table", TABLE)
    assert notes(frail) == ["row"]
    frail.run("backup", "--to", VAULT)
    assert on_key(frail, "GET", "vault/stripe") == reservation
    on_key(frail, "DELETE", "vault/stripe")
    on_key(frail, "PUT", "vault/cluster", on_key(frail, "GET", "frail/cluster"))
    assert "is not a backup" in refusal(frail, "backup", "--to", VAULT)


def test_a_restored_table_names_no_partition_that_had_been_erased(frail: FrailCluster) -> None:
    def bounds() -> list[tuple[bytes, bytes]]:
        table = RestCatalog("tidewater", uri=f"{frail.urls[0]}/iceberg", **frail._store()).load_table(TABLE)
        assert table.scan(row_filter="note = 'kept'").to_arrow().num_rows == 1
        snapshot = table.current_snapshot()
        assert snapshot
        return [
            (field.lower_bound, field.upper_bound)
            for manifest in snapshot.manifests(table.io)
            for field in manifest.partitions or []
        ]

    del frail.urls[1]
    frail.start_nodes(*NO_PACKS)
    create(frail, "--partition-by", "note")
    writer = Writer(frail)
    for note in ("kept", "ZQ-erased"):
        writer.append(note)
    with connect(frail) as client, client.transaction(TABLE, "erase") as out:
        out.commit("done", replace="note = 'ZQ-erased'")
    frail.kill_nodes()

    frail.run("restore", "--from", "s3://lake/frail", "--store", NEW)

    serve(frail, NEW)
    assert set(bounds()) == {(b"kept", b"kept")}


def test_an_overtaken_run_deletes_nothing_of_a_backup_that_has_only_dropped_tables(frail: FrailCluster) -> None:
    def reads_the_index(request: StoreRequest) -> bool:
        return request.method == "GET" and "/index/" in request.path and "?" not in request.path

    del frail.urls[1]
    frail.start_nodes()
    create(frail)
    Writer(frail).append("row")
    frail.run("checkpoint", TABLE)
    frail.run("backup", "--to", VAULT)
    frail.run("table", "drop", TABLE, "--yes")
    frail.run("backup", "--to", VAULT)

    with paused_at(frail, reads_the_index, "backup", "--to", VAULT) as earlier:
        frail.run("backup", "--to", VAULT)

    earlier.communicate(timeout=PATIENCE_S)
    assert earlier.returncode == 75
    frail.run("restore", "--from", VAULT, "--table", TABLE)
    assert notes(frail) == ["row"]


def test_a_dropped_tables_part_may_be_put_back_during_a_run(frail: FrailCluster) -> None:
    back_up_a_drop(frail)
    create(frail, table="kept.live")
    Writer(frail, table="kept.live").append("live")
    key = index_of(frail)[-1]
    part = on_key(frail, "GET", key)
    on_key(frail, "DELETE", key)

    def put_it_back(request: StoreRequest) -> None:
        if request.method == "PUT" and "/vault/files/" in request.path:
            on_key(frail, "PUT", key, part)

    frail.proxy.mischief = put_it_back
    frail.run("backup", "--to", VAULT)

    frail.run("restore", "--from", VAULT, "--table", TABLE)
    assert notes(frail) == ["row"]


def test_a_run_that_finds_no_index_at_all_keeps_the_dropped_tables_files(frail: FrailCluster) -> None:
    back_up_a_drop(frail)
    index = objects(frail, "vault/index/")
    for key in index:
        on_key(frail, "DELETE", key)

    assert "lists dropped tables" in refusal(frail, "backup", "--to", VAULT)

    for key, content in index.items():
        on_key(frail, "PUT", key, content)
    frail.run("restore", "--from", VAULT, "--table", TABLE)
    assert notes(frail) == ["row"]


@pytest.mark.skipif(not shutil.which("faketime"), reason="faketime is not installed")
def test_no_wrong_clock_erases_a_dropped_table_or_reorders_it(frail: FrailCluster) -> None:
    def back_up(days: int) -> None:
        right, frail.env = frail.env, frail.env | wrong_clock(days * 86_400)
        frail.run("backup", "--to", VAULT)
        frail.env = right

    back_up_a_drop(frail)
    create(frail)
    Writer(frail).append("second")
    back_up(-8)
    frail.run("table", "drop", TABLE, "--yes")

    for days in (-8, 0, 8):
        back_up(days)

    for nth, note in (("1", "second"), ("2", "row")):
        frail.run("restore", "--from", VAULT, "--table", TABLE, "--dropped", nth, "--as", f"kept.{note}")
        assert notes(frail, f"kept.{note}") == [note]


def test_a_live_table_brings_no_erased_rows_of_its_neighbour_into_a_backup(
    frail: FrailCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    secret = uuid4().hex
    del frail.urls[1]
    monkeypatch.setattr("frail.SETTINGS", ["--row-memory=32MiB", "--request-memory=32MiB", "--metadata-memory=8MiB"])
    one_shard = ("--shards=1", "--shards-per-node=0", "--merge-age=100000h")
    frail.start_nodes(*NO_PACKS, *one_shard)
    for table, note in ((TABLE, "kept"), ("kept.secrets", secret)):
        create(frail, table=table)
        Writer(frail, table=table).append(note)
    frail.kill_nodes()
    frail.start_nodes("--pack-interval=100ms", *one_shard)
    wait_until(lambda: frail.keys("pack$") and frail.keys("snapshots/"), "a pack of both tables")
    frail.run("table", "drop", "kept.secrets", "--yes")

    frail.run("backup", "--to", VAULT, "--keep-dropped", "0s")

    (copied,) = objects(frail, "vault/files/").values()
    (shared,) = frail.keys("pack$")
    assert len(copied) < len(frail.on_object("GET", shared))
    assert secret.encode() not in copied
    frail.run("restore", "--from", VAULT, "--table", TABLE, "--as", "kept.copy")
    assert notes(frail, "kept.copy") == ["kept"]
