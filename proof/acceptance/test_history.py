"""Stock consumers that follow a table: they resume after many commits, and never miss rows in silence."""

import itertools
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from decimal import Decimal
from pathlib import Path

import pytest
import read_with_spark
import tidewater
from follow_with_pyiceberg import rows_since
from follow_with_spark import follow
from pyiceberg.catalog.rest import RestCatalog
from pyspark.errors import StreamingQueryException
from pyspark.sql import DataFrame, SparkSession
from pyspark.sql.streaming.query import StreamingQuery

from conftest import running
from harness import (
    CLEAN_ENV,
    PATIENCE_S,
    ROOT,
    SPARK_ENV,
    Cluster,
    DevCluster,
    answers,
    iceberg_jars,
    wait_for_start,
    wait_until,
)
from known import known, the_fault
from ports import free_port

HISTORY_S = 1


@pytest.fixture(scope="module")
def usual(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("usual")))


@pytest.fixture(scope="module")
def forgetful(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("forgetful"), f"history={HISTORY_S}s"))


@pytest.fixture(scope="module")
def spark(usual: Cluster, forgetful: Cluster) -> Iterator[SparkSession]:
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith(("TIDEWATER_", "AWS_"))]:
            patch.delenv(name)
        for name, value in (usual.env | SPARK_ENV).items():
            patch.setenv(name, value)
        patch.setenv("PYSPARK_SUBMIT_ARGS", f"--master local[2] --jars {iceberg_jars()} pyspark-shell")
        with read_with_spark.start_spark() as session:
            for name, cluster in {"usual": usual, "forgetful": forgetful}.items():
                add_catalog(session, name, cluster)
            yield session


def add_catalog(spark: SparkSession, name: str, cluster: Cluster) -> None:
    spark.conf.set(f"spark.sql.catalog.{name}", "org.apache.iceberg.spark.SparkCatalog")
    for key, value in (properties_of(cluster) | {"type": "rest", "cache-enabled": "false"}).items():
        spark.conf.set(f"spark.sql.catalog.{name}.{key}", value)


def properties_of(cluster: Cluster) -> dict[str, str]:
    return {
        "uri": cluster.env["TIDEWATER_URL"].split(",")[0] + "/iceberg",
        "s3.access-key-id": cluster.env["AWS_ACCESS_KEY_ID"],
        "s3.secret-access-key": cluster.env["AWS_SECRET_ACCESS_KEY"],
    }


def commit(cluster: Cluster, table: str, numbers: range) -> None:
    """One snapshot for each."""
    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as client:
        if numbers.start == 0:
            client.create_table(table, {"n": "int64"})
        for number in numbers:
            with client.stream(table, "writer") as stream:
                stream.append([{"n": number}])
            client.checkpoint(table)


def copied(spark: SparkSession, folder: Path) -> list[int]:
    rows = spark.read.option("recursiveFileLookup", "true").parquet(str(folder / "rows"))
    return sorted(row.n for row in rows.collect())


def streamed(spark: SparkSession, table: str, folder: Path) -> list[int]:
    rows = spark.readStream.format("iceberg").load(table)
    sink = rows.writeStream.trigger(availableNow=True).option("checkpointLocation", str(folder / "state"))
    sink.start(str(folder / "rows"), "parquet").awaitTermination()
    return sorted(row.n for row in spark.read.parquet(str(folder / "rows")).collect())


def test_spark_resumes_after_sixty_commits_and_a_new_stream_gets_every_row(
    usual: Cluster, spark: SparkSession, tmp_path: Path
) -> None:
    commit(usual, "history.spark", range(3))
    assert streamed(spark, "usual.history.spark", tmp_path / "old") == [*range(3)]
    commit(usual, "history.spark", range(3, 63))

    assert streamed(spark, "usual.history.spark", tmp_path / "old") == [*range(63)]
    assert streamed(spark, "usual.history.spark", tmp_path / "new") == [*range(63)]


def test_a_new_stream_gets_every_row_of_a_restored_table(usual: Cluster, spark: SparkSession, tmp_path: Path) -> None:
    commit(usual, "history.restored", range(20))
    address, store = f"127.0.0.1:{free_port()}", usual.env["TIDEWATER_STORE"]
    restored = Cluster()
    restored.env = usual.env | {"TIDEWATER_URL": f"http://{address}", "TIDEWATER_STORE": f"{store}-restored"}
    restored.run("restore", "--from", store)
    node = restored.spawn("node", "--listen", address, "--dir", tmp_path / "node")
    try:
        wait_for_start([node], lambda: answers(f"http://{address}/readyz"), "the node")
        add_catalog(spark, "restored", restored)
        table = "restored.history.restored"
        assert streamed(spark, table, tmp_path / "old") == [*range(20)]
        commit(restored, "history.restored", range(20, 60))

        assert streamed(spark, table, tmp_path / "old") == [*range(60)]
        assert streamed(spark, table, tmp_path / "new") == [*range(60)]
        assert spark.table(table).where("n < 10").count() == 10
    finally:
        node.kill()
        node.wait()


def test_pyiceberg_resumes_after_sixty_commits(usual: Cluster) -> None:
    catalog = RestCatalog("usual", **properties_of(usual))
    commit(usual, "history.python", range(3))
    first, position = rows_since(catalog.load_table("history.python"), None)
    commit(usual, "history.python", range(3, 63))
    rest, position = rows_since(catalog.load_table("history.python"), position)

    assert sorted(first["n"].to_pylist()) == [*range(3)]
    assert sorted(rest["n"].to_pylist()) == [*range(3, 63)]
    assert rows_since(catalog.load_table("history.python"), position)[0].num_rows == 0


def test_past_the_history_a_plain_stream_fails_and_the_recipes_get_every_row(
    forgetful: Cluster, spark: SparkSession, tmp_path: Path
) -> None:
    catalog = RestCatalog("forgetful", **properties_of(forgetful))
    commit(forgetful, "history.old", range(1))
    _, expired = rows_since(catalog.load_table("history.old"), None)
    commit(forgetful, "history.old", range(1, 5))
    time.sleep(2 * HISTORY_S)
    commit(forgetful, "history.old", range(5, 6))
    wait_until(lambda: catalog.load_table("history.old").snapshot_by_id(expired or 0) is None, "expiry")

    plain = spark.readStream.format("iceberg").load("forgetful.history.old").writeStream.trigger(availableNow=True)
    with pytest.raises(StreamingQueryException, match="overwrite"):
        plain.start(format="noop", checkpointLocation=str(tmp_path / "plain")).awaitTermination()
    with pytest.raises(LookupError):
        rows_since(catalog.load_table("history.old"), expired)

    assert rows_since(catalog.load_table("history.old"), None)[0].num_rows == 6
    follow(spark, "forgetful.history.old", tmp_path)
    assert copied(spark, tmp_path) == [*range(6)]
    commit(forgetful, "history.old", range(6, 7))
    follow(spark, "forgetful.history.old", tmp_path)
    assert copied(spark, tmp_path) == [*range(7)]


def outlive(cluster: Cluster, table: str, first: int, run: Callable[[], object]) -> int:
    """Commits and runs a consumer in turn until the first commit after this call has expired. Gives the rows so far."""
    catalog = RestCatalog("forgetful", **properties_of(cluster))
    doomed = None
    for number in itertools.count(first):
        commit(cluster, table, range(number, number + 1))
        run()
        loaded = catalog.load_table(table)
        doomed = doomed or loaded.metadata.current_snapshot_id
        if loaded.snapshot_by_id(doomed or 0) is None:
            break
        time.sleep(HISTORY_S)
    run()
    return number + 1


def test_the_spark_recipe_outlives_the_snapshot_that_its_stream_began_at(
    forgetful: Cluster, spark: SparkSession, tmp_path: Path
) -> None:
    commit(forgetful, "history.long", range(1))
    follow(spark, "forgetful.history.long", tmp_path)
    # As if the next commit had landed during the first copy, so that the stream's first position names a snapshot.
    shutil.rmtree(tmp_path / "state")
    shutil.rmtree(tmp_path / "rows" / "later")

    rows = outlive(forgetful, "history.long", 1, lambda: follow(spark, "forgetful.history.long", tmp_path))

    assert copied(spark, tmp_path) == [*range(rows)]


@known("N53: availableNow looks up the query's first snapshot")
def test_available_now_outlives_the_snapshot_that_it_began_at(
    forgetful: Cluster, spark: SparkSession, tmp_path: Path
) -> None:
    def run() -> None:
        sink = spark.readStream.format("iceberg").load("forgetful.history.now").writeStream.trigger(availableNow=True)
        try:
            sink.start(format="noop", checkpointLocation=str(tmp_path)).awaitTermination()
        except StreamingQueryException as failure:
            with the_fault():
                assert "expired" not in str(failure)
            raise

    outlive(forgetful, "history.now", 0, run)


@pytest.mark.parametrize("restarted", [True, pytest.param(False, marks=known("Spark keeps a stream's first schema"))])
@pytest.mark.parametrize("change", ["widened", "optional"])
def test_a_stream_gives_the_values_that_a_change_of_its_column_admits(
    usual: Cluster, spark: SparkSession, tmp_path: Path, restarted: bool, change: str
) -> None:
    table = f"history.{change}_{restarted}"
    prices = [Decimal("1.00"), Decimal("1234567.89") if change == "widened" else None]

    def start() -> StreamingQuery:
        sink = spark.readStream.format("iceberg").load(f"usual.{table}").writeStream
        return sink.start(str(tmp_path / "rows"), "json", checkpointLocation=str(tmp_path / "state"))

    with tidewater.connect(usual.env["TIDEWATER_URL"]) as client:

        def store(price: Decimal | None) -> None:
            with client.stream(table, "writer") as stream:
                stream.append([{"price": price}])
            client.checkpoint(table)

        client.create_table(table, "price decimal(5,2)" if change == "widened" else "price long not null")
        store(prices[0])
        query = start()
        try:
            query.processAllAvailable()
            if change == "widened":
                client.widen_column(table, "price", "decimal(9,2)")
            else:
                client.allow_null(table, "price")
            if restarted:
                query.stop()
                query = start()
            store(prices[1])
            rows = spark.read.schema("price decimal(9,2)")
            wait_until(lambda: rows.json(str(tmp_path / "rows")).count() == len(prices), "both rows")
        finally:
            query.stop()

    found = {row.price for row in rows.json(str(tmp_path / "rows")).collect()}
    with the_fault():
        assert found != {prices[0], None if change == "widened" else 0}
    assert found == set(prices)


def replace(cluster: Cluster, table: str, rows: int) -> None:
    with tidewater.connect(cluster.env["TIDEWATER_URL"]) as client:
        client.drop_table(table)
    commit(cluster, table, range(rows))


def test_a_running_stream_fails_if_its_table_is_replaced_between_two_batches(
    usual: Cluster, spark: SparkSession, tmp_path: Path
) -> None:
    commit(usual, "history.swapped", range(1))
    sink = spark.readStream.format("iceberg").load("usual.history.swapped").writeStream

    def read_and_replace(rows: DataFrame, _: int) -> None:
        rows.collect()
        replace(usual, "history.swapped", 2)

    with pytest.raises(StreamingQueryException, match="UUID does not match"):
        sink.foreachBatch(read_and_replace).start(checkpointLocation=str(tmp_path)).awaitTermination(PATIENCE_S)


def test_a_stream_that_resumes_on_a_replaced_table_fails_or_gets_all_of_it(
    usual: Cluster, spark: SparkSession, tmp_path: Path
) -> None:
    def run() -> None:
        sink = spark.readStream.format("iceberg").load("usual.history.again").writeStream.trigger(once=True)
        sink.start(str(tmp_path / "rows"), "parquet", checkpointLocation=str(tmp_path / "state")).awaitTermination()

    commit(usual, "history.again", range(1))
    run()
    replace(usual, "history.again", 2)
    with pytest.raises(StreamingQueryException, match="expired or removed"):
        run()

    # A table without a snapshot sends the stream back to the start.
    replace(usual, "history.again", 0)
    run()
    commit(usual, "history.again", range(1, 3))
    run()

    assert copied(spark, tmp_path) == [0, 1, 2]


@pytest.mark.parametrize("streamed", [False, True])
def test_the_spark_recipe_refuses_a_table_that_was_made_again(
    usual: Cluster, spark: SparkSession, tmp_path: Path, streamed: bool
) -> None:
    """Neither a stream that has read nothing, nor one that meets an empty table, has a snapshot to miss."""
    table = f"history.remade_{streamed}"
    commit(usual, table, range(1))
    follow(spark, f"usual.{table}", tmp_path)
    if streamed:
        commit(usual, table, range(1, 2))
        follow(spark, f"usual.{table}", tmp_path)
    before = copied(spark, tmp_path)

    replace(usual, table, 0 if streamed else 2)

    with pytest.raises(LookupError, match="made again"):
        follow(spark, f"usual.{table}", tmp_path)
    assert copied(spark, tmp_path) == before


def test_a_receipt_has_the_history_that_its_table_had(usual: Cluster, spark: SparkSession) -> None:
    commit(usual, "history.pinned", range(36))
    with tidewater.connect(usual.env["TIDEWATER_URL"]) as client:
        pinned = "usual.history.`" + client.checkpoint("history.pinned").pinned_name.split(".", 1)[1] + "`"
    commit(usual, "history.pinned", range(36, 38))
    first = spark.sql("select min(unix_millis(committed_at)) from usual.history.pinned.snapshots").collect()[0][0]

    since = spark.read.option("start-timestamp", first + 1).table(f"{pinned}.changes")
    assert sorted(row.n for row in since.collect()) == [*range(1, 36)]
    assert sorted(row.n for row in spark.table(f"{pinned}.changes").collect()) == [*range(36)]


@pytest.fixture(scope="module")
def changed(forgetful: Cluster) -> int:
    """The rows of a table whose first commit has expired."""
    rows = outlive(forgetful, "history.changed", 0, lambda: None)
    commit(forgetful, "history.changed", range(rows, rows + 1))
    return rows + 1


def changes(spark: SparkSession) -> list[int]:
    return sorted(row.n for row in spark.sql("select n from forgetful.history.changed.changes").collect())


def test_changes_gives_the_newest_commits_without_a_gap(spark: SparkSession, changed: int) -> None:
    found = changes(spark)

    assert found and found == [*range(found[0], changed)]


def test_changes_since_a_time_that_has_expired_are_refused(spark: SparkSession, changed: int) -> None:
    with pytest.raises(Exception, match="Cannot find snapshot older than"):
        spark.read.option("start-timestamp", 1).table("forgetful.history.changed.changes").collect()


def test_a_stream_can_do_without_the_rows_that_have_expired(spark: SparkSession, changed: int, tmp_path: Path) -> None:
    options = {"stream-from-timestamp": "1", "streaming-skip-overwrite-snapshots": "true"}
    rows = spark.readStream.format("iceberg").options(**options).load("forgetful.history.changed")
    sink = rows.writeStream.trigger(once=True).option("checkpointLocation", str(tmp_path / "state"))
    sink.start(str(tmp_path / "rows"), "parquet").awaitTermination()

    found = copied(spark, tmp_path)
    assert found == [*range(found[0], changed)]


@known("no manifest lists rows as added by the first overwrite")
def test_changes_gives_the_rows_that_the_first_overwrite_stands_for(spark: SparkSession, changed: int) -> None:
    found = changes(spark)

    with the_fault():
        assert 0 in found
    assert found == [*range(changed)]


def test_a_position_is_never_written_in_place(usual: Cluster, tmp_path: Path) -> None:
    position, before = tmp_path / "position", tmp_path / "before"
    command = [sys.executable, f"{ROOT}/examples/follow_with_pyiceberg.py", "history.saved", str(position)]
    commit(usual, "history.saved", range(1))
    subprocess.run(command, env={**CLEAN_ENV, **usual.env}, check=True)
    before.hardlink_to(position)
    commit(usual, "history.saved", range(1, 2))
    subprocess.run(command, env={**CLEAN_ENV, **usual.env}, check=True)

    assert before.read_text() != position.read_text()
