"""The job of docs/jobs.md, run as it is written there, while it and the nodes are killed."""

import itertools
import multiprocessing
import os
import random
import re
import subprocess
import threading
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import polars as pl
import pytest
import tidewater

from frail import FrailCluster
from harness import CLEAN_ENV, PATIENCE_S, ROOT, wait_until
from repairs import stop_nodes
from test_backup import NEW, VAULT, connect, serve

PAGE = (ROOT / "docs/jobs.md").read_text()
KILLS = int(os.environ.get("JOB_KILLS", "16"))
INPUTS = "air.flights", "air.weather"

processes = multiprocessing.get_context("forkserver")
processes.set_forkserver_preload(["tidewater", "polars"])


def transform(*inputs: tidewater.Scan) -> pl.DataFrame:
    """No two runs give the same rows."""
    return pl.concat([each.to_polars() for each in inputs]).with_columns(run=pl.lit(uuid.uuid4().hex))


def total(rows: pl.DataFrame) -> pl.DataFrame:
    return rows.group_by("run").agg(flights=pl.len().cast(pl.Int64))


def run_once(client: tidewater.Client) -> None:
    code = re.findall("(?s)```python\n(.*?)```", PAGE)[0]
    exec(code, {"tidewater": client, "transform": transform, "total": total})  # noqa: S102 - the manual's own code


def run_for_ever(url: str) -> None:
    with tidewater.connect(url, files="node") as client:
        while True:
            try:
                run_once(client)
            except tidewater.TidewaterError as failure:
                if failure.code != "transaction_fenced":
                    raise
                time.sleep(random.uniform(0, 0.5))


def start_copy(cluster: FrailCluster) -> multiprocessing.process.BaseProcess:
    copy = processes.Process(target=run_for_ever, args=[cluster.env["TIDEWATER_URL"]], daemon=True)
    copy.start()
    return copy


def kill(copy: multiprocessing.process.BaseProcess) -> None:
    assert copy.exitcode is None, "a copy of the job has failed"
    copy.kill()
    copy.join()


def create_tables(client: tidewater.Client) -> None:
    for table in INPUTS:
        client.create_table(table, {"id": "int64"})
    client.create_table("air.detail", {"id": "int64", "run": "string"}, tablets=2)
    client.create_table("air.summary", {"run": "string", "flights": "int64"})


@contextmanager
def feeding(client: tidewater.Client) -> Iterator[None]:
    stop, ids = threading.Event(), itertools.count()

    def feed() -> None:
        with client.stream(INPUTS[0], "feed") as one, client.stream(INPUTS[1], "feed") as other:
            while not stop.wait(0.02):
                random.choice([one, other]).append([{"id": next(ids)}])

    feeder = threading.Thread(target=feed)
    feeder.start()
    try:
        yield
    finally:
        stop.set()
        feeder.join(PATIENCE_S)


def outputs_agree(client: tidewater.Client) -> bool:
    summary = client.scan("air.summary").to_polars()
    return sorted(Counter(client.scan("air.detail").to_polars()["run"]).items()) == sorted(summary.rows())


def assert_exact(client: tidewater.Client) -> None:
    """The nodes bring the outputs together by themselves, and one more run then handles each row that is left."""
    wait_until(lambda: outputs_agree(client), "the outputs to agree")
    run_once(client)
    fed = sorted(each for table in INPUTS for each in client.scan(table).to_polars()["id"])
    assert sorted(client.scan("air.detail").to_polars()["id"]) == fed
    assert outputs_agree(client)


def test_every_row_reaches_both_outputs_once_whatever_is_killed(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as client:
        create_tables(client)
        copies = [start_copy(frail), start_copy(frail)]
        with feeding(client):
            for number in range(KILLS):
                time.sleep(random.uniform(0.2, 1))
                victim = random.randrange(2)
                if number % 4 == 3:
                    frail.nodes[victim].kill()
                    frail.nodes[victim].wait()
                    frail.start_node(victim)
                else:
                    kill(copies[victim])
                    copies[victim] = start_copy(frail)
            for copy in copies:
                kill(copy)
        assert_exact(client)
        [job] = client.list_jobs()
        print(f"{KILLS} kills: {job}")
        assert job.commits > 1


def test_a_backup_of_a_running_job_restores_to_one_that_goes_on(frail: FrailCluster) -> None:
    frail.start_nodes()
    with connect(frail) as client:
        create_tables(client)
        copy = start_copy(frail)
        with feeding(client):
            wait_until(lambda: client.scan("air.summary").count() > 2, "some runs")
            frail.run("backup", "--to", VAULT)
        kill(copy)
    stop_nodes(frail)
    assert not frail.json("restore", "--from", VAULT, "--store", NEW).get("cursors_ahead")
    serve(frail, NEW)
    with connect(frail) as client:
        with client.stream(INPUTS[0], "later") as stream:
            stream.append([{"id": -1}])
        assert_exact(client)


def test_an_output_restored_from_before_the_job_was_deleted_is_refused(frail: FrailCluster) -> None:
    def run() -> None:
        with client.job("copy", inputs=[INPUTS[0]]) as job:
            job.append("air.detail", [{"id": job.commits}])

    frail.start_nodes()
    with connect(frail) as client:
        create_tables(client)
        run()
        frail.run("backup", "--to", VAULT)
        client.delete_job("air.copy")
        run()
        client.drop_table("air.detail")
        frail.run("restore", "--from", VAULT, "--table", "air.detail", "--as", "air.detail")
        with pytest.raises(tidewater.TidewaterError, match="has other ones"):
            run()


def test_the_manuals_commands(frail: FrailCluster, tmp_path: Path) -> None:
    frail.start_nodes()
    manage, job = re.findall("(?s)```sh\n(.*?)```", PAGE)
    env = CLEAN_ENV | frail.env | {"PATH": f"{ROOT}:{os.environ['PATH']}"}
    with connect(frail) as client:
        create_tables(client)
        assert frail.json("job", "list") == []
        for ids in ([1, 2], [], [3]):
            with client.stream(INPUTS[0], "feed") as stream:
                stream.append([{"id": each} for each in ids])
            subprocess.run(["bash", "-c", job], cwd=tmp_path, env=env, check=True, timeout=PATIENCE_S)
        assert sorted(client.scan("air.detail").to_polars()["id"]) == [1, 2, 3]
        assert sorted(client.scan("air.summary").to_polars()["flights"]) == [0, 1, 2]

        listing, *changes = (line.partition("#")[0].split()[1:] for line in manage.splitlines())
        assert re.search(rb"air.enrich +3 +air.detail +3 rows written", frail.run(*listing).stdout)
        for change in changes:
            frail.run(*change, "--yes")
        assert (client.list_jobs(), client.list_transactions("air.detail")) == ([], [])
