"""On default settings, while the rewrite after a change of columns cannot end, each reader gets right rows or an error."""

import re
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import follow_with_pyiceberg
import polars as pl
import pyarrow as pa
import pytest
import read_with_polars
import read_with_pyiceberg
import read_with_spark
import tidewater
from catalog_settings import pyiceberg_settings
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import ResolveError, ServiceUnavailableError
from pyiceberg.table import StaticTable, Table
from pyspark.sql import SparkSession
from receipts import readable_checkpoint
from tidewater import Client

from conftest import running
from frail import FrailCluster, StoreRequest, behave
from harness import PATIENCE_S, SPARK_ENV, iceberg_jars, wait_until
from known import known, the_fault


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[FrailCluster]:
    yield from running(FrailCluster(tmp_path_factory.mktemp("cluster"), on_minio=False))


@pytest.fixture(scope="module")
def tw(cluster: FrailCluster) -> Iterator[Client]:
    cluster.start_nodes()
    with pytest.MonkeyPatch.context() as patch:
        for name, value in (cluster.env | SPARK_ENV).items():
            patch.setenv(name, value)
        patch.setenv("PYSPARK_SUBMIT_ARGS", f"--master local[2] --jars {iceberg_jars()} pyspark-shell")
        with tidewater.connect() as client:
            yield client


@pytest.fixture(scope="module")
def spark(tw: Client) -> Iterator[SparkSession]:
    with read_with_spark.start_spark() as session:
        yield session


def refuse_rewritten_files(request: StoreRequest) -> int | None:
    return 403 if request.uploads(".parquet") and "-c0-t" in request.path else None


def change_and_stall(cluster: FrailCluster, tw: Client, table: str, change: Callable[[], object]) -> None:
    pair = pa.struct({"a": pa.int64(), "b": pa.int64()})
    tw.create_table(table, pa.schema({"id": pa.int64(), "x": pa.float32(), "s": pair}))
    with tw.stream(table, "job") as stream:
        stream.append([{"id": 1, "x": 0.1, "s": {"a": 2, "b": 3}}])
    tw.checkpoint(table)
    cluster.proxy.mischief = refuse_rewritten_files
    change()


def status_beside_refused_rewrite(cluster: FrailCluster, table: str, began: float, *subject: str) -> str:
    """After 30 s of refusals, which a slow machine takes, the verdict is rightly unhealthy. Nothing else may make it so."""
    command = cluster.spawn("status", *subject, stdout=subprocess.PIPE, text=True)
    text, _ = command.communicate(timeout=PATIENCE_S)
    if command.returncode != 0:
        assert command.returncode == 1 and time.monotonic() - began > 30, text
        stall, *others = re.findall(r"^  (.*)", text.partition("\nNext: ")[0], re.MULTILINE)
        assert re.match(rf"maintaining {table} has made no progress .*\b403\b", stall), text
        assert all(f"readers of {table} have waited" in reason for reason in others), text
    return text


def in_catalog(table: str, where: str, **settings: str) -> int:
    return RestCatalog("tw", **pyiceberg_settings(), **settings).load_table(table).scan(where).to_arrow().num_rows


def test_only_readers_that_would_go_wrong_are_turned_away(
    cluster: FrailCluster, tw: Client, spark: SparkSession
) -> None:
    table, counts = "stalled.changed", {"status != 'ok'": 0, "x > 0.1": 1}
    status = partial(status_beside_refused_rewrite, cluster, table, time.monotonic())
    change_and_stall(cluster, tw, table, lambda: tw.add_column(table, "status", "string"))
    tw.widen_column(table, "x", "double")

    receipt = tw.checkpoint(table)

    with ThreadPoolExecutor() as threads:
        loads = [threads.submit(in_catalog, table, "x > 0.1", **each) for each in ({}, {"warehouse": "fresh"})]
        for where, count in counts.items():
            assert receipt.scan(where=where).count() == tw.scan(table, where=where, base_only=True).count() == count
            frames = (
                read_with_spark.pinned(spark, receipt),
                spark.table(f"tidewater.{table}"),
                spark.table(f"fresh.{table}"),
            )
            assert [frame.where(where).count() for frame in frames] == [count] * 3
        assert [type(load.exception()) for load in loads] == [ServiceUnavailableError] * 2
    for subject in ([], [table]):
        assert re.search(rf"readers of {table} have waited (under a|\d+) minute", status(*subject))
    with pytest.raises(ServiceUnavailableError, match="Checkpoint again"):
        read_with_pyiceberg.pinned(receipt)
    with pytest.raises(ValueError, match="checkpoint-again"):
        read_with_polars.pinned(receipt).collect()
    listed = cluster.json("table", "locations")
    for shown in (cluster.json("table", "describe", table), *(each for each in listed if each["table"] == table)):
        assert shown["metadata_location"].startswith("checkpoint-again://")

    cluster.proxy.mischief = behave
    assert read_with_polars.pinned(readable_checkpoint(tw, table)).filter(pl.col("x") > 0.1).collect().height == 1
    assert "have waited" not in status()
    # A node's report of its stalls is up to a second old.
    wait_until(lambda: status().startswith("healthy"), "the report of the stall to end")
    assert {where: in_catalog(table, where) for where in counts} == counts
    with pytest.raises(ServiceUnavailableError):
        read_with_pyiceberg.pinned(receipt)


def test_an_added_column_turns_nobody_away(cluster: FrailCluster, tw: Client) -> None:
    table = "stalled.added"
    change_and_stall(cluster, tw, table, lambda: tw.add_column(table, "status", "string"))
    append(tw, table, {"id": 2, "status": "ok"})

    receipt = tw.checkpoint(table)

    assert (in_catalog(table, "status = 'ok'"), in_catalog(table, "status is null")) == (1, 1)
    assert read_with_polars.pinned(receipt).filter(pl.col("status").is_null()).collect()["id"].to_list() == [1]
    assert table not in cluster.run("status").stdout.decode()


def test_a_dropped_column_turns_nobody_away(cluster: FrailCluster, tw: Client) -> None:
    table = "stalled.dropped"
    change_and_stall(cluster, tw, table, lambda: [tw.drop_column(table, column) for column in ("x", "s.a")])

    receipt = tw.checkpoint(table)

    assert re.search("-f5[1357]-", receipt.metadata_location)
    assert in_catalog(table, "s.b = 3") == 1
    in_polars = read_with_polars.pinned(receipt).filter(pl.col("s").struct.field("b") == 3).collect().to_dicts()
    assert read_with_pyiceberg.pinned(receipt).scan().to_arrow().to_pylist() == in_polars == [{"id": 1, "s": {"b": 3}}]


def by_name(table: str) -> Table:
    return RestCatalog("tw", **pyiceberg_settings()).load_table(table)


def append(tw: Client, table: str, row: dict[str, object]) -> int:
    with tw.stream(table, "job") as stream:
        stream.append([row])
    snapshot = tw.checkpoint(table).snapshot_id
    assert snapshot is not None
    return snapshot


def assert_refused(table: Table, snapshot: int, where: str) -> None:
    scan = table.scan(where, snapshot_id=snapshot)
    for read in (scan.to_arrow, scan.count):
        with pytest.raises((ResolveError, pa.ArrowNotImplementedError)):
            read()
    with pytest.raises(ResolveError, match="could filter this snapshot wrongly"):
        table.scan(snapshot_id=snapshot).to_arrow()


def assert_withheld(table: Table, snapshot: int, where: str = "colour = 'red'") -> None:
    scan = table.scan(where, snapshot_id=snapshot)
    for read in (scan.count, scan.to_arrow, lambda: list(scan.to_arrow_batch_reader())):
        with pytest.raises(ValueError, match="read-this-snapshot-with-spark"):
            read()


def test_pyiceberg_follows_a_snapshot_with_older_files_but_cannot_travel_to_it(
    cluster: FrailCluster, tw: Client, spark: SparkSession
) -> None:
    table = "stalled.travelled"
    change_and_stall(cluster, tw, table, lambda: tw.add_column(table, "status", "string"))
    tw.widen_column(table, "x", "double")
    during = append(tw, table, {"id": 2, "status": "ok"})
    cluster.proxy.mischief = behave
    readable_checkpoint(tw, table)
    # So many move the first ones out of the metadata file.
    after = [append(tw, table, {"id": 3, "status": "ok"}) for _ in range(20)]

    loaded = by_name(table)

    before = loaded.snapshots()[0].snapshot_id
    assert_refused(loaded, during, "status != 'ok'")
    assert loaded.scan("id = 1", snapshot_id=before).to_arrow().num_rows == 1
    assert loaded.scan("status != 'ok'", snapshot_id=after[0]).to_arrow().num_rows == 0
    assert follow_with_pyiceberg.rows_since(loaded, before)[0].num_rows == 21
    assert spark.sql(f"select id from tidewater.{table} version as of {during} where status = 'ok'").count() == 1


def test_pyiceberg_cannot_travel_to_where_a_name_in_another_case_meant_another_column(
    cluster: FrailCluster, tw: Client
) -> None:
    table, cluster.proxy.mischief = "stalled.recased", behave
    tw.create_table(table, {"id": "int64", "colour": "string", "shade": "string"})
    # So many move the first ones out of the metadata file.
    first, *_ = [append(tw, table, {"id": 1, "colour": "red"}) for _ in range(20)]
    tw.rename_column(table, "colour", "former")
    tw.rename_column(table, "shade", "Colour")

    assert_withheld(by_name(table), first, "id = 1")


def test_pyiceberg_cannot_travel_to_where_a_name_meant_another_column(
    cluster: FrailCluster, tw: Client, spark: SparkSession
) -> None:
    table, cluster.proxy.mischief = "stalled.swapped", behave
    tw.create_table(table, {"id": "int64", "colour": "string", "shade": "string"})
    first = append(tw, table, {"id": 1, "colour": "red"})
    tw.rename_column(table, "colour", "former")
    assert by_name(table).scan("id = 1", snapshot_id=first).to_arrow()["colour"].to_pylist() == ["red"]

    tw.rename_column(table, "shade", "colour")

    loaded = by_name(table)
    assert_withheld(loaded, first)
    assert_withheld(StaticTable.from_metadata(tw.checkpoint(table).metadata_location, loaded.io.properties), first)
    assert spark.sql(f"select id from tidewater.{table} version as of {first} where colour = 'red'").count() == 1
    assert loaded.scan().to_arrow().to_pylist() == [{"id": 1, "former": "red", "colour": None}]


@known("N147: in time travel, PyIceberg gives a filter's name to the column that has it now")
def test_pyiceberg_filters_an_earlier_snapshot_of_sparks_own_table(spark: SparkSession, tmp_path: Path) -> None:
    spark.conf.set("spark.sql.catalog.own", "org.apache.iceberg.spark.SparkCatalog")
    spark.conf.set("spark.sql.catalog.own.type", "hadoop")
    spark.conf.set("spark.sql.catalog.own.warehouse", str(tmp_path))
    spark.sql("create table own.db.t using iceberg as select 7 as n, 'red' as colour")
    spark.sql("alter table own.db.t drop column colour")
    spark.sql("alter table own.db.t add column colour string")
    table = StaticTable.from_metadata(str(max(tmp_path.rglob("v*.metadata.json"))))
    first = table.snapshots()[0].snapshot_id
    assert table.scan(snapshot_id=first).to_arrow().to_pylist() == [{"n": 7, "colour": "red"}]

    with the_fault():
        assert table.scan("colour = 'red'", snapshot_id=first).to_arrow().num_rows == 1
