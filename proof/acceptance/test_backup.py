"""Backups of running clusters, and restores of backups, copies and wound-back buckets into new ones."""

import json
import re
import signal
import subprocess
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import quote

import polars as pl
import pytest
import tidewater
from pyiceberg.table import StaticTable

import spread_fixture
from conftest import running
from frail import BUCKET, FrailCluster, StoreRequest, behave
from harness import KEY_ID, PATIENCE_S, ROOT, wait_until
from repairs import NO_PACKS, TABLE, Writer, forget_written_positions, notes, post, stop_nodes

VAULT, NEW = "s3://lake/vault", "s3://lake/new"
TWO = "s3://lake/frail,s3://lake/second"


@pytest.fixture
def elsewhere(tmp_path: Path, pytestconfig: pytest.Config) -> Iterator[FrailCluster]:
    """Another store, at another endpoint."""
    (tmp_path / "elsewhere").mkdir()
    yield from running(FrailCluster(tmp_path / "elsewhere", pytestconfig.getoption("minio")))


def keys(cluster: FrailCluster, prefix: str) -> list[str]:
    found: list[str] = []
    while True:
        query = f"list-type=2&prefix={prefix}" + (f"&start-after={quote(found[-1])}" if found else "")
        page = cluster.proxy.ask_store(StoreRequest("GET", f"{BUCKET}?{query}", {}, b""))[2].decode()
        found += re.findall("<Key>(.*?)</Key>", page)
        if "<IsTruncated>true" not in page:
            return found


def on_key(cluster: FrailCluster, method: str, key: str, body: bytes = b"") -> bytes:
    return cluster.proxy.ask_store(StoreRequest(method, f"{BUCKET}/{key}", {}, body))[2]


def objects(cluster: FrailCluster, prefix: str) -> dict[str, bytes]:
    return {key: on_key(cluster, "GET", key) for key in keys(cluster, prefix)}


def wind_back(cluster: FrailCluster, prefix: str, earlier: dict[str, bytes]) -> None:
    for key in keys(cluster, prefix):
        on_key(cluster, "DELETE", key)
    for key, content in earlier.items():
        on_key(cluster, "PUT", key, content)


@contextmanager
def held_at(
    cluster: FrailCluster, matches: Callable[[StoreRequest], bool], *command: str, on: FrailCluster | None = None
) -> Iterator[subprocess.Popen]:
    """Runs the command until it sends such a request, which lands only after the block."""
    proxy = (on or cluster).proxy
    arrived, released = threading.Event(), threading.Event()

    def hold(request: StoreRequest) -> None:
        if matches(request):
            arrived.set()
            released.wait()

    proxy.mischief = hold
    process = cluster.spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    try:
        wait_until(lambda: arrived.is_set() or process.poll() is not None, "the request")
        assert arrived.is_set(), process.communicate()
        yield process
    finally:
        proxy.mischief = behave
        released.set()


@contextmanager
def paused_at(
    cluster: FrailCluster, matches: Callable[[StoreRequest], bool], *command: str
) -> Iterator[subprocess.Popen]:
    """The same, but the command cannot send that request again, and other commands can."""
    with held_at(cluster, matches, *command) as process:
        process.send_signal(signal.SIGSTOP)
        try:
            cluster.proxy.mischief = behave
            yield process
        finally:
            process.send_signal(signal.SIGCONT)


def kill_at(cluster: FrailCluster, path: str, *command: str, on: FrailCluster | None = None) -> None:
    def matches(request: StoreRequest) -> bool:
        return request.method == "PUT" and bool(re.search(path, request.path))

    with held_at(cluster, matches, *command, on=on) as process:
        process.kill()
        process.communicate()


def refusal(cluster: FrailCluster, *command: str) -> str:
    return cluster.run(*command, expect=1).stderr.decode()


def node_refusal(cluster: FrailCluster, store: str) -> str:
    return refusal(cluster, "node", "--store", store, "--listen=127.0.0.1:0", "--dir", str(cluster.directory / "none"))


def serve(cluster: FrailCluster, store: str, *flags: str) -> None:
    """Starts nodes on a restored cluster, which must be sound."""
    cluster.env["TIDEWATER_STORE"] = store
    stored = cluster.json("verify")
    assert (stored["sound"], stored["faults"]) == (True, [])
    cluster.start_nodes(*flags)


def connect(cluster: FrailCluster) -> tidewater.Client:
    return tidewater.connect(cluster.env["TIDEWATER_URL"])


COLUMNS = {"job": "string", "n": "int64", "note": "string"}


def write(stream: Any, job: str, count: int, note: str = "") -> int:
    """A job's rows are numbered from 0, and its cursor is their count."""
    end = stream.next_offset + count
    stream.append([{"job": job, "n": n, "note": note} for n in range(stream.next_offset, end)], cursor=str(end))
    stream.flush()
    return end


def add_rows(cluster: FrailCluster, tables: list[str], checkpoint: bool, jobs: tuple[str, ...] = ("a",)) -> None:
    with connect(cluster) as client:
        for table in tables:
            for job in jobs:
                with client.stream(table, job) as stream:
                    write(stream, job, 1)
        if checkpoint:
            client.checkpoint(tables)


def make_tables(cluster: FrailCluster, count: int, tablets: int = 1) -> list[str]:
    tables = [f"shop.t{number}x{tablets}" for number in range(count)]
    with connect(cluster) as client:
        for table in tables:
            client.create_table(table, COLUMNS, tablets=tablets)
    return tables


def exact_counts(client: tidewater.Client, table: str) -> Counter[str]:
    """Each job's count of rows, which its offset and its cursor must match."""
    rows = client.scan(table, columns=["job", "n"]).to_arrow().to_pylist()
    streams = [stream for stream in client.list_streams(table) if stream.next_offset]
    assert sorted((row["job"], row["n"]) for row in rows) == sorted(
        (stream.name, n) for stream in streams for n in range(stream.next_offset)
    )
    assert [stream.cursor for stream in streams] == [str(stream.next_offset) for stream in streams]
    return Counter({stream.name: stream.next_offset for stream in streams})


def test_a_backup_under_load_and_kills_restores_exactly_at_another_endpoint(
    frail: FrailCluster, elsewhere: FrailCluster
):
    frail.env["TIDEWATER_STORE"] = TWO
    # Logs are trimmed, and packs and versions deleted, while the backup reads them.
    frail.start_nodes("--pack-interval=2s", "--pack-retention=2s", "--retention=10s", "--sweep-interval=500ms")
    frail.run("bucket", "add", "s3://lake/added", "--yes")
    jobs = {"hot.clicks": [f"job-{n}" for n in range(6)], "by.job": ["a", "b"], "large.notes": ["a"]}
    acknowledged: dict[tuple[str, str], int] = {}
    stop = threading.Event()
    elsewhere_endpoint = elsewhere.env["AWS_ENDPOINT_URL"]
    backup = ("backup", "--to", VAULT, "--to-endpoint", elsewhere_endpoint)

    def keep_writing(table: str, job: str) -> None:
        with client.stream(table, job) as stream:
            while not stop.wait(1 if table == "large.notes" else 0.02):
                note = "x" * (1 << 20) if table == "large.notes" else ""
                acknowledged[table, job] = write(stream, job, 2, note)

    def keep_checkpointing() -> None:
        while not stop.is_set():
            client.checkpoint("hot.clicks")

    with connect(frail) as client, ThreadPoolExecutor(16) as pool:
        client.create_table("hot.clicks", COLUMNS, tablets=4)
        client.create_table("by.job", COLUMNS, partition_by=["job"])
        for table in ("large.notes", "is.empty", "is.dropped"):
            client.create_table(table, COLUMNS)
        add_rows(frail, ["is.dropped", "by.job"], checkpoint=True)
        work = [pool.submit(keep_writing, table, job) for table in jobs for job in jobs[table]]
        work.append(pool.submit(keep_checkpointing))
        try:
            frail.run("shard", "split", "000", "--yes")
            kill_at(frail, "/index/", *backup, on=elsewhere)
            client.drop_table("is.dropped")
            client.add_column("by.job", "sooner", "long")
            client.partition_by("by.job", ["bucket(2, job)"])
            client.sort_by("by.job", ["sooner"])
            client.rename_column("by.job", "sooner", "later")
            client.gain_columns("by.job")
            wait_until(lambda: len(acknowledged) == len(work) - 1, "every job to write")
            owed = dict(acknowledged)
            frail.nodes[1].kill()
            assert frail.json(*backup)["tables"] == 4
            kill_at(frail, "/files/", *backup, on=elsewhere)
        finally:
            stop.set()
        for each in work:
            each.result()
        old_ids = {table: client.describe_table(table).id for table in jobs}
    frail.kill_nodes()

    assert "holds a backup, on which no node can start" in node_refusal(elsewhere, VAULT)
    store = f"{NEW},{NEW}-2"
    restore = ("restore", "--from", VAULT, "--from-endpoint", elsewhere_endpoint, "--store", store)
    kill_at(frail, "/snapshots/", *restore)
    assert "a restore that has not finished" in node_refusal(frail, store)
    kill_at(frail, "/cluster$", *restore)
    assert "a restore that has not finished" in node_refusal(frail, store)
    report = frail.json(*restore)
    assert (report["finished"], report["tables"], report["losses"]) == (True, 4, [])

    # Nothing of the restored cluster may lie in the old one's prefixes.
    for prefix in ("frail/", "second/", "added/"):
        wind_back(frail, prefix, {})
    serve(frail, store)
    with connect(frail) as client:
        assert client.list_tables() == ["by.job", "hot.clicks", "is.empty", "large.notes"]
        counts = {table: exact_counts(client, table) for table in client.list_tables()}
        assert sum(count.total() for count in counts.values()) == report["rows"]
        assert all(counts[table][job] >= rows for (table, job), rows in owed.items())
        assert "later" in client.scan("by.job").to_arrow().column_names
        by_job = client.describe_table("by.job")
        assert (by_job.partition_by, by_job.sort_by, by_job.gains_columns) == (["bucket(2, job)"], ["later"], True)
        for table in jobs:
            assert client.describe_table(table).id != old_ids[table]
            with client.stream(table, jobs[table][0]) as stream:
                write(stream, jobs[table][0], 1)
            assert exact_counts(client, table).total() == counts[table].total() + 1
            assert frail.read_receipt(frail.json("checkpoint", table)).num_rows == counts[table].total() + 1


def test_stock_readers_read_a_restored_table_with_its_sequence_numbers_and_nothing_old_touches_it(
    frail: FrailCluster, tmp_path: Path
):
    def describe(location: str) -> tuple[int, list[tuple[int, int]]]:
        table = StaticTable.from_metadata(location, frail._store())
        snapshot = table.current_snapshot()
        assert snapshot
        entries = [
            entry for manifest in snapshot.manifests(table.io) for entry in manifest.fetch_manifest_entry(table.io)
        ]
        return snapshot.sequence_number or 0, sorted(
            (entry.sequence_number or 0, entry.data_file.record_count) for entry in entries
        )

    def location() -> str:
        return frail.json("table", "locations")[0]["metadata_location"]

    frail.start_nodes()
    frail.run(
        "table", "create", TABLE, "--columns", "note string, price decimal(9,2)", "--partition-by", "truncate(1, note)"
    )
    writer = Writer(frail)
    for note in ("a1", "b1", "a2"):
        writer.append(note)
        post(frail, f"{TABLE}/checkpoint")
    ticket = tmp_path / "ticket.json"
    ticket.write_bytes(frail.run("seal", TABLE).stdout)
    frail.run("namespace", "limit", "ruled", "--rows-per-second", "7")
    rules = frail.json("namespace", "retention", "ruled", "--column", "at", "--keep", "9d", "--yes")
    frail.run("table", "create", "z.kept", "--columns", "at date")
    retention = frail.json("table", "retention", "z.kept", "--column", "at", "--keep", "8d", "--yes")["retention"]
    frail.run("backup", "--to", VAULT)
    before = describe(location())
    frail.kill_nodes()

    frail.run("restore", "--from", VAULT, "--store", NEW)
    wind_back(frail, "frail/", {})
    frail.env["TIDEWATER_STORE"] = NEW

    assert describe(location()) == before == (3, [(1, 1), (2, 1), (3, 1)])
    stock = StaticTable.from_metadata(location(), frail._store())
    assert sorted(stock.scan(row_filter="note < 'b'").to_arrow()["note"].to_pylist()) == ["a1", "a2"]
    assert sorted(pl.scan_iceberg(location(), storage_options=frail._store()).collect()["note"]) == ["a1", "a2", "b1"]
    serve(frail, NEW)
    assert writer.attempt("from before")["code"] == "no_such_table"
    frail.run("checkpoint", "--resume", ticket, expect=1)
    Writer(frail).append("after")
    assert describe(frail.json("checkpoint", TABLE)["metadata_location"])[0] == 4
    assert sorted(frail.read_through_catalog(TABLE)["note"].to_pylist()) == ["a1", "a2", "after", "b1"]
    assert frail.json("namespace", "describe", "ruled") == rules
    assert frail.json("table", "describe", "z.kept")["retention"] == retention


def test_a_backup_copies_only_what_is_new_and_keeps_only_what_it_needs(frail: FrailCluster):
    def originals() -> set[str]:
        return {key.split("/", 4)[4] for key in keys(frail, "vault/files/")}

    frail.start_nodes(*NO_PACKS, "--retention=1s", "--sweep-interval=200ms")
    tables = make_tables(frail, 3)
    add_rows(frail, tables, checkpoint=True)
    add_rows(frail, tables[:1], checkpoint=False)
    frail.run("backup", "--to", VAULT)
    first = keys(frail, "vault/files/")
    assert len(first) == 4 * len(tables) + 1

    frail.run("backup", "--to", VAULT)
    assert keys(frail, "vault/files/") == first

    # What a killed run copied serves the next, unless the cluster has deleted it.
    add_rows(frail, tables[1:], checkpoint=True)
    kill_at(frail, "/runs/0*6$", "backup", "--to", VAULT)
    wait_until(lambda: keys(frail, "vault/runs/000000000006"), "the killed run's last write")
    add_rows(frail, tables[1:], checkpoint=True)
    complete = originals()
    with held_at(
        frail, lambda request: request.uploads("") and "/index/" in request.path, "backup", "--to", VAULT
    ) as killed:
        wait_until(lambda: any(key.endswith(".metadata.json") for key in originals() - complete), "a table's files")
        killed.kill()
    left = {key for key in originals() - complete if key.endswith(".metadata.json")}
    frail.run("table", "drop", tables[1], "--yes")
    frail.run("table", "drop", tables[2], "--yes")
    wait_until(lambda: not left & set(frail.keys("")), "the dropped tables' files to go")
    with held_at(
        frail, lambda request: request.uploads("") and "/index/" in request.path, "backup", "--to", VAULT
    ) as killed:
        wait_until(lambda: not left & originals(), "the leftovers to go")
        killed.kill()
    assert frail.json("restore", "--from", VAULT, "--store", NEW)["rows"] == 6

    assert frail.json("backup", "--to", VAULT, "--keep-dropped=0s")["rows"] == 2
    assert len(keys(frail, "vault/files/")) == 4 + 1


def test_a_restore_that_a_backup_overtakes_goes_on_with_the_later_one(frail: FrailCluster):
    frail.start_nodes()
    tables = make_tables(frail, 1)
    add_rows(frail, tables, checkpoint=True)
    frail.run("backup", "--to", VAULT)
    old = next(key for key in keys(frail, "vault/files/") if key.endswith(".list.avro"))
    add_rows(frail, tables, checkpoint=True)

    with held_at(
        frail, lambda request: request.path.endswith(old), "restore", "--from", VAULT, "--store", NEW, "--json"
    ) as restore:
        frail.run("backup", "--to", VAULT, "--keep-runs=0s")

    report = json.loads(restore.communicate(timeout=PATIENCE_S)[0])
    assert (report["finished"], report["rows"], report["losses"]) == (True, 2, [])


def test_a_profile_signs_for_the_backup_alone(frail: FrailCluster, tmp_path: Path):
    def note(request: StoreRequest) -> None:
        key, _, region = re.findall("Credential=([^/]+)/([^/]+)/([^/]+)/", request.headers["authorization"])[0]
        deletes_there = request.method == "POST" and b"vault" in request.body
        signers.add(("vault" in request.path or deletes_there, key, region))

    spread_fixture.upload(ROOT / "proof/fixtures/mended-2-late", frail)
    config = tmp_path / "config"
    config.write_text("[profile far]\nregion = eu-north-1\naws_access_key_id = other\naws_secret_access_key = unused\n")
    frail.env |= {"AWS_CONFIG_FILE": str(config), "AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "none")}
    signers: set[tuple[bool, str, str]] = set()
    frail.proxy.mischief = note

    assert 'no profile "near"' in refusal(frail, "backup", "--to", VAULT, "--to-profile", "near")
    frail.run("backup", "--to", VAULT, "--to-profile", "far")
    assert frail.json("restore", "--from", VAULT, "--from-profile", "far", "--store", NEW)["rows"] == 3

    assert signers == {(True, "other", "eu-north-1"), (False, KEY_ID, "us-east-1")}
    frail.proxy.mischief = lambda request: 403 if "vault" in request.path else None
    assert VAULT in refusal(frail, "backup", "--to", VAULT)


def test_wrong_prefixes_are_refused_and_left_alone(frail: FrailCluster):
    frail.start_nodes()
    tables = make_tables(frail, 1)
    add_rows(frail, tables, checkpoint=True)
    stop_nodes(frail)
    on_key(frail, "PUT", "photos/cat.jpg", b"cat")
    kill_at(frail, "/index/", "backup", "--to", VAULT)
    assert "has finished yet" in refusal(frail, "restore", "--from", VAULT, "--store", NEW)
    frail.run("backup", "--to", VAULT)
    frail.run("restore", "--from", VAULT, "--store", NEW)
    frail.run("backup", "--store", NEW, "--to", f"{VAULT}-2")
    serve(frail, NEW)
    stop_nodes(frail)
    wind_back(frail, "frail/", {})
    before = keys(frail, "")

    for words, command in {
        "is not a backup": ("backup", "--to", "s3://lake/photos"),
        "overlaps s3://lake/new/": ("backup", "--to", f"{NEW}/backup"),
        "the backup of another cluster": ("backup", "--to", VAULT),
        "neither a backup nor a cluster": ("restore", "--from", "s3://lake/photos", "--store", "s3://lake/third"),
        "photos/ has been used": ("restore", "--from", VAULT, "--store", "s3://lake/third,s3://lake/photos"),
        "a restored cluster that has run": ("restore", "--from", VAULT, "--store", NEW),
        "overlaps s3://lake/vault/": ("restore", "--from", VAULT, "--store", f"{VAULT}/new"),
        # It has been emptied, and belonged to the cluster before the last.
        "known to the old cluster's nodes": ("restore", "--from", f"{VAULT}-2", "--store", "s3://lake/frail"),
    }.items():
        assert words in refusal(frail, *command)
    assert keys(frail, "") == before


def test_damage_leaves_the_last_backup_standing_and_a_restore_says_what_it_costs(frail: FrailCluster):
    frail.start_nodes()
    frail.run("table", "create", TABLE, "--columns", "note string")
    writer = Writer(frail)
    writer.append("first")
    post(frail, f"{TABLE}/checkpoint")
    frail.run("backup", "--to", VAULT)
    first = frail.keys("parquet$")
    writer.append("second")
    post(frail, f"{TABLE}/checkpoint")
    writer.append("large" * (1 << 19))
    stop_nodes(frail)
    (second,) = set(frail.keys("parquet$")) - set(first)
    (pack,) = frail.keys("pack$")
    for key in (second, pack):
        frail.on_object("PUT", key, frail.on_object("GET", key)[::-1])

    assert "the last backup stays as it was" in refusal(frail, "backup", "--to", VAULT)
    assert frail.json("restore", "--from", VAULT, "--store", f"{NEW}-0")["rows"] == 1

    restore = ("restore", "--from", "s3://lake/frail", "--store", NEW)
    said = frail.run(*restore, expect=1).stdout.decode()
    assert f"{TABLE} keeps 1 row, and its streams' offsets count 3" in said
    assert second in said
    assert pack in said
    assert "a restore that has not finished" in node_refusal(frail, NEW)
    frail.run(*restore, "--yes")
    serve(frail, NEW)
    assert notes(frail) == ["first"]
    assert "was stopped" in post(frail, f"{TABLE}/streams/job/open")["message"]


def test_a_cluster_that_was_wound_back_without_a_trace_does_not_replace_its_backup(frail: FrailCluster):
    frail.start_nodes()
    tables = make_tables(frail, 1)
    add_rows(frail, tables, checkpoint=True)
    stop_nodes(frail)
    earlier = objects(frail, "frail/")
    frail.start_nodes()
    add_rows(frail, tables, checkpoint=False)
    frail.kill_nodes()
    frail.run("backup", "--to", VAULT)
    wind_back(frail, "frail/", earlier)

    assert "has been wound back" in refusal(frail, "backup", "--to", VAULT)
    # On empty disks nodes see nothing wrong, and fill the same positions again.
    forget_written_positions(frail)
    frail.start_nodes()
    for _ in range(5):
        add_rows(frail, tables, checkpoint=False)
    assert "has been wound back" in refusal(frail, "backup", "--to", VAULT)

    assert frail.json("restore", "--from", VAULT, "--store", NEW)["rows"] == 2


@pytest.mark.parametrize("folder", sorted((ROOT / "proof/fixtures").glob("spread-*")), ids=lambda folder: folder.name)
def test_a_stopped_copy_of_several_buckets_is_restored_whole(frail: FrailCluster, folder: Path):
    for file in (each for each in folder.rglob("*") if each.is_file()):
        on_key(frail, "PUT", f"monday/{file.relative_to(folder)}", file.read_bytes())
    first, second, added = (f"s3://lake/monday/{name}" for name in ("frail", "second", "added"))
    for given, words in {
        first: "Give them all",
        f"{second},{first}": "same order",
        f"{first},{second}": "the copy of that too",
    }.items():
        assert words in refusal(frail, "restore", "--from", given, "--store", NEW)

    frail.run("restore", "--from", f"{first},{second},{added}", "--store", NEW)

    serve(frail, NEW)
    with connect(frail) as client:
        for table in spread_fixture.TABLES:
            rows = [row for stage in range(spread_fixture.UNMERGED + 1) for row in spread_fixture.rows_of(table, stage)]
            assert client.checkpoint(table).to_arrow().sort_by("id").to_pylist() == rows
            assert [stream.cursor for stream in client.list_streams(table)] == [str(spread_fixture.UNMERGED)]


@pytest.mark.parametrize("wound_back", ["frail/", "second/"])
def test_a_bucket_that_was_wound_back_is_fitted_to_the_other(frail: FrailCluster, wound_back: str):
    jobs = ("job-0", "job-1", "job-2", "job-3")
    frail.env["TIDEWATER_STORE"] = TWO
    frail.start_nodes()
    tables = make_tables(frail, 12) + make_tables(frail, 12, tablets=3)
    add_rows(frail, tables, checkpoint=True, jobs=jobs)
    stop_nodes(frail)
    earlier = objects(frail, wound_back)
    # A sweep would discard the parent's log, and then a child in the wound-back bucket has no state left.
    frail.start_nodes("--sweep-interval=1000d")
    frail.run("shard", "split", "000", "--yes")
    add_rows(frail, tables, checkpoint=True, jobs=jobs)
    stop_nodes(frail)
    wind_back(frail, wound_back, earlier)
    assert "the cluster is damaged" in refusal(frail, "backup", "--to", VAULT)

    report = frail.json("restore", "--from", TWO, "--store", NEW, "--yes")

    warned = {table for loss in report["losses"] for table in loss["tables"]}
    serve(frail, NEW)
    stopped = 0
    with connect(frail) as client:
        for table, receipt in zip(tables, client.checkpoint(tables), strict=True):
            rows = Counter((row["job"], row["n"]) for row in receipt.to_arrow().to_pylist())
            assert set(rows.values()) == {1}
            assert all((job, 0) in rows for job in jobs), "what both instants held is kept"
            assert len(rows) == 2 * len(jobs) or table in warned
            for job in jobs:
                opened = post(frail, f"{table}/streams/{job}/open")
                if "next_offset" in opened:
                    assert opened["next_offset"] == sum(name == job for name, _ in rows)
                else:
                    assert "was stopped" in opened["message"]
                    assert any(loss["what"].startswith(f"{table} keeps") for loss in report["losses"])
                    stopped += 1
    assert stopped


def lose_all_of_a_split_shards_child(frail: FrailCluster) -> list[str]:
    """Gives the tables that there were, each with one row in its base table."""
    frail.env["TIDEWATER_STORE"] = TWO
    frail.start_nodes()
    tables = make_tables(frail, 24)
    add_rows(frail, tables, checkpoint=True)
    stop_nodes(frail)
    earlier = objects(frail, "second/")
    frail.start_nodes("--sweep-interval=1s")
    frail.run("shard", "split", "000", "--yes")

    def parent_is_discarded() -> bool:
        log, snapshots = (keys(frail, f"frail/shards/000/{folder}/") for folder in ("log", "snapshots"))
        return len(snapshots) == 1 and snapshots[0].rpartition("/")[2] > log[-1].rpartition("/")[2]

    wait_until(parent_is_discarded, "the children to do without their parent")
    stop_nodes(frail)
    wind_back(frail, "second/", earlier)
    return tables


def test_a_shard_of_which_nothing_is_left_is_reported_and_the_rest_is_kept(frail: FrailCluster):
    lose_all_of_a_split_shards_child(frail)

    assert b"--yes" in frail.run("restore", "--from", TWO, "--store", NEW, expect=1).stdout
    report = frail.json("restore", "--from", TWO, "--store", NEW, "--yes")

    assert any(re.search(r"shard 000\S", loss["what"]) for loss in report["losses"])
    serve(frail, NEW)
    with connect(frail) as client:
        kept = client.list_tables()
        assert len(kept) == report["tables"] > 0
        assert all(set(exact_counts(client, table).values()) == {1} for table in kept)
