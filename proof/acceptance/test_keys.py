"""Tables with a primary key, on real processes: what stock readers find, and what survives kills, damage and restores."""

import json
import os
import random
from collections.abc import Iterator
from typing import Any

import polars as pl
import pyarrow as pa
import pytest
import tidewater
from pyiceberg.catalog.rest import RestCatalog
from pyspark.errors import StreamingQueryException
from pyspark.sql import SparkSession

from frail import FrailCluster
from harness import SPARK_ENV, iceberg_jars, wait_until
from repairs import NO_PACKS, delete, stop_nodes
from test_backup import NEW, VAULT, connect, serve
from test_history import add_catalog, properties_of

Row = dict[str, Any]
COLUMNS = "id string, version long, day int, text string"
TRIPWIRE = "follow-a-table-with-a-primary-key"
RULES = {"last": [], "highest": ["--version-column", "version"], "first": ["--keep", "first"]}


class Keyed:
    """A table, and the plain map that it must equal."""

    def __init__(self, cluster: FrailCluster, mode: str, partition_by: tuple[str, ...] = ()):
        self.name, self.mode = f"keyed.{mode}", mode
        self.standing: dict[str, Row] = {}
        self.random = random.Random(mode)
        flags = RULES[mode] + [f"--partition-by={term}" for term in partition_by]
        cluster.run("table", "create", self.name, "--columns", COLUMNS, "--key", "id", *flags)

    def change(self, client: tidewater.Client, count: int, text_bytes: int = 4, keys: int = 3000) -> None:
        rows = []
        for _ in range(count):
            row: Row = {"id": f"k{self.random.randrange(keys)}", "version": self.random.randrange(9)}
            if self.mode != "first" and self.random.random() < 0.1:
                row["_delete"] = True
            else:
                row |= {"day": self.random.randrange(4), "text": self.random.randbytes(text_bytes).hex()}
            old = self.standing.get(row["id"])
            if old is None or self.mode == "last" or (self.mode == "highest" and row["version"] >= old["version"]):
                self.standing[row["id"]] = row
            rows.append(row)
        with client.stream(self.name, "feed") as stream:
            stream.append(rows)

    def rows(self) -> list[Row]:
        return sorted((row for row in self.standing.values() if "_delete" not in row), key=lambda row: row["id"])


def rows_in(table: pa.Table) -> list[Row]:
    return table.select(["id", "version", "day", "text"]).sort_by("id").to_pylist()


@pytest.fixture
def spark(frail: FrailCluster, monkeypatch: pytest.MonkeyPatch) -> Iterator[SparkSession]:
    for name in [name for name in os.environ if name.startswith(("TIDEWATER_", "AWS_"))]:
        monkeypatch.delenv(name)
    for name, value in (frail.env | SPARK_ENV | {"AWS_EC2_METADATA_DISABLED": "true"}).items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("PYSPARK_SUBMIT_ARGS", f"--master local[2] --jars {iceberg_jars()} pyspark-shell")
    with SparkSession.builder.config("spark.ui.enabled", "false").getOrCreate() as session:
        add_catalog(session, "tw", frail)
        yield session


def test_stock_readers_find_one_row_for_each_key_and_cannot_follow_in_silence(
    frail: FrailCluster, spark: SparkSession
) -> None:
    frail.start_nodes()
    tables = [Keyed(frail, "last", ("day",)), Keyed(frail, "highest"), Keyed(frail, "first")]
    catalog = RestCatalog("tidewater", **properties_of(frail), **{"s3.endpoint": frail.env["AWS_ENDPOINT_URL"]})
    storage = {name.lower(): value for name, value in frail.env.items() if name.startswith("AWS_")}
    with connect(frail) as client:
        # Only a file of 16 MiB is given partitions, and smaller ones can add up to twice that.
        tables[0].change(client, 1800, text_bytes=25_000, keys=30_000)
        for step in range(8):
            for table in tables:
                table.change(client, 300)
            if step == 4:
                frail.kill_nodes()
                frail.start_nodes()
            for table in tables:
                client.checkpoint(table.name)
            if step == 3:
                wait_until(lambda: frail.keys("-parted-"), "a round to partition the large file")

        for table in tables:
            expected, of_a_day = table.rows(), [row for row in table.rows() if row["day"] == 2]
            stock, frame = catalog.load_table(table.name), spark.table(f"tw.{table.name}")
            lazy = pl.scan_iceberg(stock, storage_options=storage)
            for whole, part, count in [
                (
                    client.scan(table.name).to_arrow(),
                    client.scan(table.name, where="day = 2").to_arrow(),
                    client.scan(table.name).count(),
                ),
                (stock.scan().to_arrow(), stock.scan("day = 2").to_arrow(), stock.scan().count()),
                (
                    lazy.collect().to_arrow(),
                    lazy.filter(pl.col("day") == 2).collect().to_arrow(),
                    lazy.select(pl.len()).collect().item(),
                ),
                (frame.toArrow(), frame.where("day = 2").toArrow(), frame.count()),
            ]:
                assert (rows_in(pa.Table.from_pylist(whole.to_pylist())), len(part), count) == (
                    expected,
                    len(of_a_day),
                    len(expected),
                )

            earlier = stock.snapshots()[-3].snapshot_id
            assert spark.sql(f"select * from tw.{table.name} version as of {earlier}").count() > 0
            with pytest.raises(Exception, match="not a parent ancestor"):
                spark.read.option("start-snapshot-id", earlier).table(f"tw.{table.name}").count()
            with pytest.raises(Exception, match=f"{TRIPWIRE}|Delete files are currently not supported"):
                spark.table(f"tw.{table.name}.changes").count()
            assert spark._jvm
            loaded = spark._jvm.org.apache.iceberg.spark.Spark3Util.loadIcebergTable(
                spark._jsparkSession, f"tw.{table.name}"
            )
            with pytest.raises(Exception, match=TRIPWIRE):
                loaded.newIncrementalAppendScan().planFiles().iterator().hasNext()
            for older in stock.snapshots()[:-1]:
                with pytest.raises(Exception, match=TRIPWIRE):
                    loaded.newIncrementalAppendScan().toSnapshot(older.snapshot_id).planFiles().iterator().hasNext()
            for listing in "files", "snapshots", "history", "partitions":
                assert spark.table(f"tw.{table.name}.{listing}").count() > 0

        # A stream would pass over a snapshot that only replaces files, and end without a row.
        name = tables[1].name
        client.sort_by(name, ["day"])
        wait_until(lambda: "tidewater.rewrite" in catalog.load_table(name).snapshots()[-1].model_dump_json(), "a round")
        spark.catalog.refreshTable(f"tw.{name}")
        follower = spark.readStream.table(f"tw.{name}").writeStream.format("noop").trigger(availableNow=True)
        with pytest.raises(StreamingQueryException, match=TRIPWIRE):
            follower.option("checkpointLocation", str(frail.directory / "stream")).start().awaitTermination()
    frail.run("verify")


def test_backups_and_restores_keep_markers_and_the_order_of_unpublished_rows(frail: FrailCluster) -> None:
    frail.start_nodes(*NO_PACKS)
    tables = [Keyed(frail, "last", ("day",)), Keyed(frail, "highest"), Keyed(frail, "first")]
    with connect(frail) as client:
        for table in tables:
            for _ in range(2):
                table.change(client, 2000)
                client.checkpoint(table.name)
            table.change(client, 2000)
            table.change(client, 2000)
        frail.run("backup", "--to", VAULT)

        for table in tables:
            one_table = ("restore", "--from", VAULT, "--table", table.name, "--as", f"{table.name}_again")
            frail.run(*one_table)
            assert rows_in(client.scan(f"{table.name}_again").to_arrow()) == table.rows()
            assert b"nothing was changed" in frail.run(*one_table).stdout
    stop_nodes(frail)

    frail.run("restore", "--from", VAULT, "--store", NEW)
    serve(frail, NEW)
    with connect(frail) as client:
        for table in tables:
            # Under a version column, these show whether the markers came along.
            table.change(client, 2000)
            assert rows_in(client.scan(table.name).to_arrow()) == table.rows()
            assert rows_in(frail.read_through_catalog(table.name)) == table.rows()


def test_a_lost_delete_file_stops_checkpoints_by_name_until_its_rows_are_given_up(frail: FrailCluster) -> None:
    frail.start_nodes()
    table = Keyed(frail, "last")
    with connect(frail) as client:
        table.change(client, 500)
        client.checkpoint(table.name)
    stop_nodes(frail)
    (lost,) = frail.keys(r"\.deletes\.parquet$")
    delete(frail, [lost])
    assert lost in json.dumps(json.loads(frail.run("verify", "--json", expect=1).stdout)["faults"])

    frail.start_nodes()
    with connect(frail) as client:
        table.standing.clear()
        table.change(client, 500)
        with frail.spawn("checkpoint", table.name) as checkpoint:
            try:
                frail.await_status(lost.rsplit("/")[-1], table.name)
                assert checkpoint.poll() is None
                frail.run("table", "give-up-file", table.name, lost, "--yes")
                assert checkpoint.wait(180) == 0
            finally:
                checkpoint.kill()
        assert rows_in(client.scan(table.name).to_arrow()) == table.rows()
