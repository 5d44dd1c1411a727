"""The whole batch job, and the other uses of transactions that docs/batch-jobs.md shows."""

import multiprocessing
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
import pytest
import tidewater

import whole_job
from conftest import running
from frail import FrailCluster
from harness import CLEAN_ENV, PATIENCE_S, ROOT, DevCluster
from repairs import delete, post, stop_nodes
from test_backup import NEW, VAULT, connect, serve

HEAP_MIB = 384

# As much of `jq -r .field` as the page needs, for a machine that lacks it.
JQ = f"""jq() {{ {sys.executable} -c 'import json, sys; print(json.load(sys.stdin)[sys.argv[2][1:]])' "$@"; }}\n"""

processes = multiprocessing.get_context("forkserver")
processes.set_forkserver_preload(["tidewater", "polars", "pandas"])


@pytest.fixture(scope="module")
def small(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    cluster = DevCluster(tmp_path_factory.mktemp("small"))
    cluster.flags = ["--nodes", 1]
    cluster.env = {"JAVA_TOOL_OPTIONS": f"-Xmx{HEAP_MIB}m"}
    yield from running(cluster)


@pytest.fixture
def client(small: DevCluster) -> Iterator[tidewater.Client]:
    with tidewater.connect(small.env["TIDEWATER_URL"]) as client:
        yield client
        for table in client.list_tables():
            client.drop_table(table)


class Pipeline:
    """The job's two tables."""

    def __init__(self, cluster: DevCluster, client: tidewater.Client, large: bool) -> None:
        self.cluster, self.client, self.large = cluster, client, large
        client.create_table("web.clicks", {"id": "int64"})
        columns = {"id": "int64", "run": "string", "of": "int64", "padding": "string"}
        client.create_table("web.visits", columns, tablets=2, partition_by="bucket(2, id)")
        self.clicks = client.stream("web.clicks", "site")

    def start(self, place: int, by: str) -> multiprocessing.process.BaseProcess:
        """Runs the job after a few more clicks."""
        self.clicks.append([{"id": self.clicks.next_offset + number} for number in range(5)]).result()
        arguments = self.cluster.env["TIDEWATER_URL"], self.large, place, by
        job = processes.Process(target=whole_job.interrupted, args=arguments)
        job.start()
        return job

    def run(self, place: int, by: str) -> int | None:
        job = self.start(place, by)
        job.join(PATIENCE_S)
        self.check(self.client.scan("web.visits", ["id", "run", "of"]).to_polars())
        return job.exitcode

    def check(self, visits: pl.DataFrame) -> None:
        """They are of the first so many clicks, once each, and each run's are all there."""
        assert sorted(visits["id"]) == list(range(len(visits)))
        assert visits.filter(pl.len().over("run") != pl.col("of")).is_empty()

    def check_the_end(self) -> None:
        assert self.run(0, "nothing") == 0
        self.client.checkpoint("web.visits")
        visits = pl.DataFrame(self.cluster.read_through_catalog("web.visits"))
        self.check(visits)
        assert len(visits) == self.clicks.next_offset


def test_the_job_has_four_lines() -> None:
    assert whole_job.TEXT.splitlines() == [
        'with tidewater.transaction("web.visits", "sessionize") as out:',
        '    receipt = tidewater.checkpoint("web.clicks")',
        "    out.append(transform(receipt.scan(since=out.cursor).to_polars()))",
        "    out.commit(cursor=receipt.position)",
    ]


@pytest.mark.parametrize("large", [False, True], ids=["small", "staged"])
def test_the_job_survives_a_kill_at_any_line(small: DevCluster, client: tidewater.Client, large: bool) -> None:
    pipeline = Pipeline(small, client, large)
    kills = 0
    while (status := pipeline.run(kills + 1, "a kill")) == -signal.SIGKILL:
        kills += 1
    assert status == 0
    assert 2 < client.list_transactions("web.visits")[0].commits < kills - 4, "kills came before and after commits"
    pipeline.check_the_end()


@pytest.mark.parametrize("large", [False, True], ids=["small", "staged"])
def test_the_job_survives_copies_of_itself(small: DevCluster, client: tidewater.Client, large: bool) -> None:
    pipeline = Pipeline(small, client, large)
    assert [pipeline.run(line, "a copy") for line in (1, 2, 3, 4)] == [0, *[whole_job.FENCED] * 3]
    assert pipeline.run(5, "a copy") in (0, whole_job.FENCED)
    for job in [pipeline.start(0, "nothing") for _ in range(4)]:
        job.join(PATIENCE_S)
        assert job.exitcode in (0, whole_job.FENCED)
    pipeline.check_the_end()


def test_a_commit_larger_than_the_nodes_heap_appears_whole(small: DevCluster, client: tidewater.Client) -> None:
    """`TRANSACTION_MIB` makes it larger."""
    chunks, rows = int(os.environ.get("TRANSACTION_MIB", 2 * HEAP_MIB)) // 4, 4096
    client.create_table("big.out", {"id": "int64", "note": "string"}, partition_by="bucket(4, id)")
    notes = pa.array([os.urandom(64).hex() * 8 for _ in range(rows)])
    before, most_held, counts = pa.total_allocated_bytes(), 0, {0}

    def frames() -> Iterator[pa.Table]:
        nonlocal most_held
        for chunk in range(chunks):
            most_held = max(most_held, pa.total_allocated_bytes() - before)
            yield pa.table({"id": np.arange(chunk * rows, (chunk + 1) * rows), "note": notes})

    with client.transaction("big.out", "job") as out, ThreadPoolExecutor(1) as thread:
        out.append(frames())
        committed = thread.submit(out.commit, cursor="all")
        while not committed.done():
            counts.add(client.scan("big.out").count())
        committed.result()
    counts.add(client.scan("big.out", where="id >= 0", base_only=True).count())
    assert counts == {0, chunks * rows}
    assert most_held < 100 << 20


def test_staged_rows_are_new_once_and_read_alike_after_schema_changes(
    small: DevCluster, client: tidewater.Client
) -> None:
    client.create_table("web.out", {"id": "int32"}, partition_by="truncate(10, id)")
    parts = [client.stage("web.out", [{"id": number}, {"id": number + 10}]) for number in range(3)]
    with client.transaction("web.out", "job") as out:
        out.commit(parts=parts[:1])
        first = client.checkpoint("web.out")
        client.widen_column("web.out", "id", "long")
        client.add_column("web.out", "note", "string")
        out.commit(parts=[*parts[1:], client.stage("web.out", [{"id": 2**40, "note": "wide"}])])
    second = client.checkpoint("web.out")
    assert sorted(second.scan(since=first.position).to_polars()["id"]) == [1, 2, 11, 12, 2**40]
    assert second.scan(since=second.position).count() == 0
    assert sorted(small.read_through_catalog("web.out")["id"].to_pylist()) == [0, 1, 2, 10, 11, 12, 2**40]


def test_the_shell_and_http_steps(small: DevCluster, client: tidewater.Client, tmp_path: Path) -> None:
    client.create_table("web.visits", {"id": "int64"})
    (tmp_path / "visits.jsonl").write_text('{"id": 1}\n')
    [script] = re.findall(r"```sh\n(.*?)```", whole_job.PAGE, re.DOTALL)
    env = {**CLEAN_ENV, **small.env, "PATH": f"{ROOT}:{os.environ['PATH']}"}
    subprocess.run(
        ["bash", "-euo", "pipefail", "-c", JQ + script], cwd=tmp_path, env=env, check=True, timeout=PATIENCE_S
    )
    handle = small.json("transaction", "open", "web.visits", "sessionize")["handle"]
    piped = ("transaction", "commit", "web.visits", "sessionize", "--handle", handle, "--cursor", "day-4")
    assert b"- for standard input" in small.run(*piped, stdin=b'{"id": 1}\n', expect=1).stderr
    listed = small.json("transaction", "list", "web.visits")
    assert listed == [{"transaction": "sessionize", "commits": 3, "rows": 4, "cursor": "day-3"}]
    small.run("transaction", "delete", "web.visits", "sessionize", "--yes")
    assert (client.list_transactions("web.visits"), client.scan("web.visits").count()) == ([], 4)


def test_an_atomic_load_stores_all_or_nothing_once(small: DevCluster, client: tidewater.Client, tmp_path: Path) -> None:
    client.create_table("web.loads", {"id": "int64", "note": "string"})
    good = "id,note\n" + "".join(f"{number},{'x' * 1000}\n" for number in range(20_000))
    (tmp_path / "a.csv").write_text(good)
    (tmp_path / "b.csv").write_text("id\n1\nnone\n")
    load = "append", "web.loads", tmp_path

    assert b"No rows went in" in small.run(*load, "--atomic", expect=1).stderr
    assert (client.scan("web.loads").count(), client.list_transactions("web.loads")) == (0, [])

    (tmp_path / "b.csv").write_text("id\n1\n")
    assert small.json(*load, "--atomic", "--stream", "first")["rows"] == 20_001
    assert small.json(*load, "--atomic", "--stream", "first")["rows_already_stored"] == 20_001
    assert b"with --atomic" in small.run(*load, "--stream", "first", expect=1).stderr
    (tmp_path / "b.csv").write_text("id\n2\n")
    assert b"holds other rows" in small.run(*load, "--atomic", "--stream", "first", expect=1).stderr
    small.run("append", "web.loads", "--command", r"printf 'id\n3'", "--format", "csv", "--atomic")
    assert client.scan("web.loads").count() == 20_002
    assert [each.name for each in client.list_transactions("web.loads")] == ["first"]


def test_cursors_and_parts_outlive_a_restore(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as client:
        client.create_table("web.out", {"id": "int64"})
        out = client.transaction("web.out", "job")
        kept, later, _abandoned = (client.stage("web.out", [{"id": number}]) for number in range(3))
        out.commit(cursor="in the backup", parts=[kept])
        handle = post(frail, "web.out/transactions/other/open")["handle"]
        frail.run("backup", "--to", VAULT)
        out.commit(cursor="after it", parts=[later])
    stop_nodes(frail)
    assert frail.json("verify")["strays"] == []

    frail.run("restore", "--from", VAULT, "--store", NEW)
    serve(frail, NEW)
    assert post(frail, f"web.out/transactions/other/commit?handle={handle}")["code"] == "no_such_table"
    with connect(frail) as client:
        with client.transaction("web.out", "job") as out:
            assert out.cursor == "in the backup"
            assert out.commit(cursor="again", parts=[later]) == 2
        assert sorted(client.scan("web.out").to_polars()["id"]) == [0, 1]


def test_a_restore_from_an_older_version_tells_of_the_staged_commits_that_it_lacks(frail: FrailCluster) -> None:
    """Their rows are of no generation, and the name of a load such as `append --atomic` is gone."""
    frail.start_nodes()
    with connect(frail) as client:
        versions = []
        for table in ("web.named", "web.unnamed"):
            client.create_table(table, {"id": "int64"})
            for number in range(2):
                client.transaction(table, "job").commit(parts=[client.stage(table, [{"id": number}])])
            versions.append("objects/" + client.checkpoint(table).metadata_location.partition("objects/")[2])
        client.delete_transaction("web.unnamed", "job")
    stop_nodes(frail)
    delete(frail, versions)

    restore = "restore", "--from", frail.env["TIDEWATER_STORE"], "--store", NEW
    refused = frail.run(*restore, expect=1)
    assert all(table in refused.stdout + refused.stderr for table in (b"web.named", b"web.unnamed"))
    frail.run(*restore, "--yes")
    serve(frail, NEW)
    with connect(frail) as client, pytest.raises(tidewater.TidewaterError, match="stopped after a loss"):
        client.transaction("web.named", "job")
