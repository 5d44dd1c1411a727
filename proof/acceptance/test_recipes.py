"""Runs the code of docs/recipes.md as it stands there."""

import json
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import tidewater
from pyiceberg.table import StaticTable
from tidewater import Client, TidewaterError

from conftest import running
from harness import CLEAN_ENV, PATIENCE_S, ROOT, DevCluster

ROWS = [{"id": n, "url": f"/{n}", "tags": ["a"] * n} for n in range(5)]
COLUMNS = "id long not null, url string, tags list<string>"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[DevCluster]:
    dev = DevCluster(tmp_path_factory.mktemp("cluster"))
    dev.flags = ["--nodes", 1]
    yield from running(dev)


@pytest.fixture
def tw(cluster: DevCluster) -> Iterator[Client]:
    with tidewater.connect(cluster.env["TIDEWATER_URL"], files="node") as client:
        yield client


def run(cluster: DevCluster, heading: str, folder: Path, step: int = 0, env: dict[str, str] | None = None) -> str:
    """Runs one block of code from under this heading, and gives what it printed."""
    section = (ROOT / "docs/recipes.md").read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    language, code = re.findall(r"```(\w+)\n(.*?)```", section, re.DOTALL)[step]
    return run_code(cluster, language, code, folder, env)


def run_code(cluster: DevCluster, language: str, code: str, folder: Path, env: dict[str, str] | None = None) -> str:
    paths = {"PATH": f"{ROOT}:{os.environ['PATH']}", "PYTHONPATH": str(ROOT / "python/src")}
    done = subprocess.run(
        ["bash", "-euc", code] if language == "sh" else [sys.executable, "-c", code],
        cwd=folder,
        env={**CLEAN_ENV, **cluster.env, **paths, **(env or {})},
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
        check=False,
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


def fill(tw: Client, table: str) -> None:
    tw.create_table(table, COLUMNS)
    with tw.stream(table, "job") as stream:
        stream.append(ROWS, cursor="five")


def in_order(rows: pa.Table) -> object:
    return rows.sort_by("id").to_pylist()


def test_moving_parquet_files_in(cluster: DevCluster, tw: Client, tmp_path: Path) -> None:
    (tmp_path / "flights").mkdir()
    for number, rows in enumerate([ROWS[:2], ROWS[2:]]):
        pq.write_table(pa.Table.from_pylist(rows), tmp_path / f"flights/part-{number}.parquet")

    for _ in range(2):
        run(cluster, "Moving Parquet files in", tmp_path)

    assert in_order(tw.scan("air.flights").to_arrow()) == ROWS


def test_moving_an_iceberg_table_in(cluster: DevCluster, tw: Client, tmp_path: Path) -> None:
    """The cluster's own catalog plays the old one."""
    fill(tw, "legacy.airports")
    snapshot = tw.checkpoint("legacy.airports").snapshot_id
    old = {"PYICEBERG_CATALOG__OLD__URI": f"{cluster.env['TIDEWATER_URL']}/iceberg"}

    for _ in range(2):
        run(cluster, "Moving an Iceberg table in", tmp_path, env=old)

    assert in_order(tw.scan("air.airports").to_arrow()) == ROWS
    assert tw.describe_table("air.airports").schema == tw.describe_table("legacy.airports").schema
    assert [each.cursor for each in tw.list_transactions("air.airports")] == [f"snapshot {snapshot}"]


def test_renaming_a_table(cluster: DevCluster, tw: Client, tmp_path: Path) -> None:
    fill(tw, "web.clicks")
    position = tw.checkpoint("web.clicks").position

    run(cluster, "Renaming a table", tmp_path)

    assert tw.list_tables("web") == ["web.hits"]
    renamed = tw.checkpoint("web.hits")
    assert in_order(renamed.to_arrow()) == ROWS
    with pytest.raises(TidewaterError, match="bad_position"):
        renamed.scan(since=position).to_arrow()
    with tw.stream("web.hits", "job") as stream:
        assert stream.cursor == "five"
        stream.append([{"id": 5}])
    assert tw.checkpoint("web.hits").scan(since=renamed.position).to_arrow()["id"].to_pylist() == [5]


def test_leaving_with_one_table(cluster: DevCluster, tw: Client, tmp_path: Path) -> None:
    fill(tw, "shop.orders")

    run(cluster, "Leaving with one table", tmp_path)

    assert "shop.orders" not in tw.list_tables("shop")
    assert in_order(pq.read_table(tmp_path / "orders.parquet")) == ROWS


def test_leaving_with_every_table(dev: DevCluster, tmp_path: Path) -> None:
    tables = ["shop.customers", "shop.orders"]
    with tidewater.connect(dev.env["TIDEWATER_URL"]) as tw:
        for table in tables:
            fill(tw, table)

    run(dev, "Leaving with every table", tmp_path)
    dev.stop_nodes()
    listed = json.loads(run(dev, "Leaving with every table", tmp_path, step=1))

    assert [each["table"] for each in listed] == tables
    for each in listed:
        assert in_order(StaticTable.from_metadata(each["metadata_location"], dev._store()).scan().to_arrow()) == ROWS


def test_the_page_on_keys_runs_as_it_stands(cluster: DevCluster, tw: Client, tmp_path: Path) -> None:
    for language, code in re.findall(r"```(\w+)\n(.*?)```", (ROOT / "docs/keys.md").read_text(), re.DOTALL):
        run_code(cluster, language, code, tmp_path)

    assert tw.scan("shop.orders", ["id", "status"]).to_arrow().to_pylist() == [{"id": 7, "status": "paid"}]
    assert tw.scan("shop.stock", "item").to_arrow().to_pylist() == [{"item": "tea"}]
    assert tw.scan("web.events", "url").to_arrow().to_pylist() == [{"url": "/"}]
