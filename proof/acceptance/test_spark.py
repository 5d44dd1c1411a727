"""Spark stores each row once, whatever happens to its tasks, executors and driver, and to the node."""

import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pyarrow as pa
import pytest
import tidewater
from pyspark import TaskContext
from pyspark.errors import StreamingQueryException
from pyspark.sql import DataFrame, DataFrameWriter, SparkSession

from conftest import running
from engines import EVERY_TYPE, FULL_ROW, NULL_ROW, ids_of, recipe, rows_of
from frail import FrailCluster
from harness import CLEAN_ENV, PATIENCE_S, ROOT, SPARK_ENV, SecuredCluster, wait_for_start, wait_until
from spark_cluster import SETTINGS, Spark
from test_backup import held_at
from test_stopped_table_restores import MONDAY, reads_rows, restore


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SecuredCluster]:
    yield from running(SecuredCluster(tmp_path_factory.mktemp("secured")))


@pytest.fixture(scope="module")
def client(secured: SecuredCluster) -> Iterator[tidewater.Client]:
    with tidewater.connect(secured.env["TIDEWATER_URL"], token=secured.TOKEN, ca_file=secured.ca_file) as client:
        yield client


@pytest.fixture(scope="module")
def machines(secured: SecuredCluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Spark]:
    options = {"url": secured.env["TIDEWATER_URL"], "token": secured.TOKEN, "ca-file": secured.ca_file}
    settings = {f"spark.datasource.tidewater.{name}": value for name, value in options.items()}
    speculation = {
        "spark.speculation": "true",
        "spark.speculation.quantile": "0.75",
        "spark.speculation.multiplier": "1",
        "spark.speculation.efficiency.enabled": "false",
    }
    # The driver that runs the manual's recipe has the default serializer.
    settings["spark.serializer"] = "org.apache.spark.serializer.KryoSerializer"
    for spark in running(Spark(tmp_path_factory.mktemp("spark"), settings | speculation)):
        spark.add_executor("127.0.0.1")
        spark.add_executor("localhost")
        yield spark


@pytest.fixture
def spark(machines: Spark) -> SparkSession:
    return machines.session


def write(frame: DataFrame, mode: str = "append", **options: Any) -> DataFrameWriter:
    return frame.write.format("tidewater").mode(mode).options(**options)


class Tries:
    """Four tasks, whose first attempts meet `trouble` after they have staged some rows."""

    ROWS = 1200

    def __init__(self, secured: SecuredCluster, client: tidewater.Client, table: str):
        secured.create(table, "id long not null, attempt int, filler string")
        self.client = client
        self.table = table

    def write(self, spark: SparkSession, trouble: Callable[[int], None]) -> None:
        size = self.ROWS

        def rows(batches: Any) -> Any:
            task = TaskContext.get()
            assert task
            ids = pa.Table.from_batches(batches)["id"]
            attempt = pa.array([task.attemptNumber()] * size, pa.int32())
            yield from pa.table({"id": ids, "attempt": attempt, "filler": ["x" * 16000] * size}).to_batches(50)
            if task.attemptNumber() == 0:
                trouble(task.partitionId())

        write(spark.range(0, 4 * size, 1, 4).mapInArrow(rows, "id long, attempt int, filler string")).save(self.table)

    def stored_attempts(self) -> list[int]:
        stored = self.client.scan(self.table, columns=["id", "attempt"]).to_arrow().to_pylist()
        assert sorted(row["id"] for row in stored) == list(range(4 * self.ROWS))
        assert self.client.list_transactions(self.table) == []
        attempts = sorted({(row["id"] // self.ROWS, row["attempt"]) for row in stored})
        assert [task for task, _ in attempts] == [0, 1, 2, 3]
        return [attempt for _, attempt in attempts]


def test_a_failed_task_a_killed_executor_and_a_killed_node(
    machines: Spark, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    def trouble(task: int) -> None:
        if task == 0:
            raise OSError("the first attempt fails")
        if task == 1:
            (tmp_path / os.environ["EXECUTOR"]).touch()
        # Two wait, which is too many for Spark to speculate.
        while task == 1 or (task == 2 and not (tmp_path / "killed").exists()):
            time.sleep(0.1)

    tries = Tries(secured, client, "web.killed")
    with ThreadPoolExecutor() as pool:
        done = pool.submit(tries.write, machines.session, trouble)
        wait_until(lambda: done.done() or list(tmp_path.iterdir()), "the task that will be killed")
        [victim] = [int(mark.name) for mark in tmp_path.iterdir()]
        seen_early = ids_of(client, tries.table)
        machines.executors[victim].kill()
        os.kill(secured.pids()["node-0"], signal.SIGKILL)
        (tmp_path / "killed").touch()
        machines.add_executor(["127.0.0.1", "localhost"][victim])
        done.result()

    assert seen_early == []
    assert min(tries.stored_attempts()[:2]) > 0


def test_a_speculative_attempt_overtakes_the_first(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster
) -> None:
    tries = Tries(secured, client, "web.overtaken")

    tries.write(spark, lambda task: time.sleep(PATIENCE_S if task == 3 else 0))

    assert tries.stored_attempts()[3] > 0


def test_the_recipe_through_a_killed_driver_and_a_replayed_epoch(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    build = recipe("sh").partition("#")[0].strip()
    packaging = build.removeprefix("mvn ").replace("connectors/engines", '"$module"')
    assert packaging in (ROOT / "scripts/package").read_text(), "the tarball's jar is built the same way"
    for table in ("web.visits", "web.clicks"):
        secured.create(table, "id long not null, url string")
    source, checkpoint = tmp_path / "source", tmp_path / "checkpoint"
    source.mkdir()
    for file in range(8):
        # One epoch is too large to be carried.
        rows = [{"id": id, "url": "/" * (500_000 if file == 6 else 1)} for id in range(10 * file, 10 * file + 10)]
        (source / f"{file}.json").write_text("\n".join(map(json.dumps, rows)))
    job = f"""
visits = spark.range(5)
clicks = spark.readStream.schema("url string, id long").option("maxFilesPerTrigger", 1).json("{source}")
{recipe("python")}"""
    job = job.replace("http://127.0.0.1:7400", secured.env["TIDEWATER_URL"])
    job = job.replace("/checkpoints/clicks", str(checkpoint))

    start = (
        f"import pyspark\nspark = pyspark.sql.SparkSession.builder.master('local').config(map={SETTINGS}).getOrCreate()"
    )
    env = CLEAN_ENV | SPARK_ENV | secured.access
    command = [sys.executable, "-c", f"{start}{job}query.awaitTermination()"]
    driver = subprocess.Popen(command, env=env | {"SPARK_LOCAL_DIRS": str(tmp_path)}, cwd=tmp_path, process_group=0)
    try:
        wait_for_start([driver], (checkpoint / "offsets/2").exists, "the third epoch")
    finally:
        os.killpg(driver.pid, signal.SIGKILL)
        driver.wait()
    assert ids_of(client, "web.visits") == list(range(5))

    def resume(*forgotten: str) -> None:
        for file in map(checkpoint.joinpath, forgotten):
            file.unlink()
            file.with_name(f".{file.name}.crc").unlink()
        names: dict[str, Any] = {"spark": spark}
        exec(job, names)  # noqa: S102
        try:
            names["query"].processAllAvailable()
        finally:
            names["query"].stop()
            assert ids_of(client, "web.clicks") == list(range(80))

    resume()
    # As if the driver had died between the table's commit and its own.
    resume("commits/7")
    assert (checkpoint / "commits/7").exists()
    with pytest.raises(Exception, match="at epoch 6, but web.clicks has its rows up to epoch 7"):
        resume("commits/7", "offsets/7", "commits/6")

    # As if the table had been restored from a backup.
    [transaction] = client.list_transactions("web.clicks")
    with client.transaction("web.clicks", transaction.name) as restored:
        restored.commit(cursor="4")
    with pytest.raises(Exception, match="up to epoch 4, so going on would leave rows out"):
        resume()


@pytest.mark.parametrize("table", ["by_option", "by_name"])
def test_a_copied_checkpoint_folder_and_a_table_that_was_made_again(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path, table: str
) -> None:
    secured.create(f"web.{table}", "id long")
    (tmp_path / "source").mkdir()

    def run(folder: str, new_id: int, **options: Any) -> None:
        (tmp_path / f"source/{new_id}.json").write_text(json.dumps({"id": new_id}))
        session = spark.newSession()
        if table == "by_name":
            session.conf.set("spark.sql.streaming.checkpointLocation", str(tmp_path))
            options["queryName"] = folder
        else:
            options["checkpointLocation"] = str(tmp_path / folder)
        writer = session.readStream.schema("id long").json(str(tmp_path / "source")).writeStream.format("tidewater")
        writer.options(**options).trigger(availableNow=True).start(f"web.{table}").awaitTermination()

    run("first", 0)
    shutil.copytree(tmp_path / "first", tmp_path / "copy")
    run("first", 1)
    # The copy's next epoch has the number of a stored one, and a row more.
    with pytest.raises(Exception, match=f"at epoch 1, but web.{table} has that epoch with other input"):
        run("copy", 2)
    assert ids_of(client, f"web.{table}") == [0, 1]

    secured.run("table", "drop", f"web.{table}", "--yes")
    secured.create(f"web.{table}", "id long")
    with pytest.raises(Exception, match="has none of its epochs.* accept-epoch to 2"):
        run("first", 3, **{"accept-epoch": 1})
    run("first", 4, **{"accept-epoch": 2})
    assert ids_of(client, f"web.{table}") == [2, 3, 4]


def test_a_query_whose_folder_was_deleted_stores_nothing_again_unasked(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.anew", "id long")
    (tmp_path / "source").mkdir()
    (tmp_path / "source/0.json").write_text('{"id": 0}')

    def run(folder: str) -> None:
        writer = spark.readStream.schema("id long").json(str(tmp_path / "source")).writeStream.format("tidewater")
        writer.trigger(availableNow=True).start("web.anew", checkpointLocation=folder).awaitTermination()

    run(f"{tmp_path}/folder")
    [earlier] = client.list_transactions("web.anew")
    shutil.rmtree(tmp_path / "folder")
    for spelling in (f"{tmp_path}/folder", f"file://{tmp_path}/folder/"):
        with pytest.raises(Exception, match=f"an earlier query in this checkpoint folder.* {earlier.name}"):
            run(spelling)
    assert ids_of(client, "web.anew") == [0]

    client.delete_transaction("web.anew", earlier.name)
    run(f"{tmp_path}/folder")
    assert ids_of(client, "web.anew") == [0, 0]


OTHER_ROWS = "already has the write .* these may be other rows"


def test_once_skips_only_the_same_rows_unless_the_text_alone_decides(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster
) -> None:
    secured.create("web.same", "id long, other long, tags list<string>")
    rows = spark.range(4).selectExpr("id", "array(string(id), null) tags")

    for tasks in (1, 2):
        write(rows.repartition(tasks), once="monday").save("web.same")
    for changed in (rows.limit(3), rows.union(rows), rows.withColumnRenamed("id", "other")):
        with pytest.raises(Exception, match=OTHER_ROWS):
            write(changed, once="monday").save("web.same")
    write(rows.limit(3), once="monday", **{"other-rows": "skip"}).save("web.same")

    assert ids_of(client, "web.same") == [0, 1, 2, 3]


def test_once_takes_the_evidence_that_the_last_release_stored(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster
) -> None:
    secured.create("web.earlier", "id long")
    write(spark.range(1), once="clicks-0").save("web.earlier")
    [stored] = client.list_transactions("web.earlier")
    digest = str(stored.cursor).split()[1].partition("/")[0]
    client.delete_transaction("web.earlier", stored.name)
    # Release 0.4 kept a digest, after its query's id, only for a batch.
    for name, cursor in {"each/clicks-{0..9999}": f"AQ== query {digest}", "once/monday": "done"}.items():
        with client.transaction("web.earlier", f"spark/{name}") as earlier:
            earlier.commit(cursor=cursor)

    write(spark.range(1), once="clicks-0").save("web.earlier")
    for text in ("clicks-0", "monday"):
        with pytest.raises(Exception, match=OTHER_ROWS):
            write(spark.range(2), once=text).save("web.earlier")

    assert ids_of(client, "web.earlier") == [0]


def test_once_in_foreach_batch_takes_one_name_for_many_batches_and_skips_only_the_last(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.each", "id long")

    def store(frame: DataFrame, batch: int) -> None:
        write(frame.selectExpr(f"{batch}L id"), once=f"v1-{batch}").save("web.each")

    def store_twice_or_never(frame: DataFrame, batch: int) -> None:
        for _ in range(0 if batch == 2 else 2):
            store(frame, batch)

    run_new_query(spark, tmp_path, store_twice_or_never, batches=4)
    assert len(client.list_transactions("web.each")) == 1

    for batch in (3, 2):
        store(spark.range(1), batch)
    with pytest.raises(Exception, match=OTHER_ROWS):
        store(spark.range(2), 1)
    assert ids_of(client, "web.each") == [0, 1, 2, 3]


@pytest.mark.parametrize("way", ["new_folder", "one_behind", "timed", "twins", "twice"])
def test_once_refuses_new_rows_under_a_batchs_stored_text(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path, way: str
) -> None:
    table = f"web.{way}"
    secured.create(table, "id long")

    def store(frame: DataFrame, batch: int) -> None:
        text = f"2027-01-05T{batch:02}" if way == "timed" else f"clicks-{batch}"
        with ThreadPoolExecutor() as pool:
            pool.submit(write(spark.createDataFrame(frame.collect(), "id long"), once=text).save, table).result()

    def store_and_go_on(frame: DataFrame, batch: int) -> None:
        store(frame, batch)
        if way == "twice":
            store(frame.selectExpr("id + 1"), batch)
        elif way == "twins":
            with ThreadPoolExecutor() as pool:
                pool.submit(run_new_query, spark, tmp_path / "twin", store, row=1).result()

    with pytest.raises(StreamingQueryException, match=OTHER_ROWS):
        run_new_query(spark, tmp_path, store_and_go_on)
        for lost in ("commits", "offsets", "sources") if way == "one_behind" else ("",):
            shutil.rmtree(tmp_path / "checkpoint" / lost)
        run_new_query(spark, tmp_path, store, row=1)

    assert ids_of(client, table) == [0]


def test_once_skips_the_replay_of_a_named_batch_whatever_its_rows(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.named", "id long")
    checkpoint = tmp_path / "checkpoint"

    def store(frame: DataFrame, batch: int) -> None:
        named: dict[str, Any] = {"once": f"clicks-{batch}", "batch-id": batch, "checkpoint-folder": str(checkpoint)}
        with ThreadPoolExecutor() as pool:
            pool.submit(write(spark.sql("select unix_micros(now()) id"), **named).save, "web.named").result()

    run_new_query(spark, tmp_path, store)
    shutil.copytree(checkpoint, tmp_path / "copy")
    run_new_query(spark, tmp_path, store, batches=2)
    (checkpoint / "commits/1").unlink()
    (checkpoint / "commits/.1.crc").unlink(missing_ok=True)
    run_new_query(spark, tmp_path, store, batches=2)
    assert (checkpoint / "commits/1").exists()

    # The copy has not begun the second batch, so that would cover other input now.
    shutil.rmtree(checkpoint)
    (tmp_path / "copy").rename(checkpoint)
    with pytest.raises(StreamingQueryException, match=OTHER_ROWS):
        run_new_query(spark, tmp_path, store, batches=3)
    assert len(ids_of(client, "web.named")) == 2
    assert len(client.list_transactions("web.named")) == 1


@pytest.mark.parametrize("thread", ["own", "other"])
def test_once_refuses_a_second_write_under_a_named_batchs_text(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path, thread: str
) -> None:
    secured.create(table := f"web.named_twice_{thread}", "id long")
    folder = str(tmp_path / "checkpoint")

    def store(_: DataFrame, batch: int) -> None:
        named: dict[str, Any] = {"once": f"clicks-{batch}", "batch-id": batch, "checkpoint-folder": folder}
        for row in (0, 0, 1):
            save = write(spark.range(row, row + 1), **named).save
            with ThreadPoolExecutor() as pool:
                save(table) if thread == "own" else pool.submit(save, table).result()

    with pytest.raises(StreamingQueryException, match=OTHER_ROWS):
        run_new_query(spark, tmp_path, store)

    # In another run of the query the first write is a replay, and the last is still a second write.
    with pytest.raises(StreamingQueryException, match=OTHER_ROWS):
        run_new_query(spark, tmp_path, store)
    assert ids_of(client, table) == [0]


def run_new_query(
    spark: SparkSession, folder: Path, store: Callable[[DataFrame, int], None], batches: int = 1, row: int = 0
) -> None:
    (folder / "source").mkdir(parents=True, exist_ok=True)
    for batch in range(batches):
        (folder / f"source/{batch}.json").write_text(json.dumps({"id": row}))
    files = spark.readStream.schema("id long").option("maxFilesPerTrigger", 1).json(str(folder / "source"))
    writer = files.writeStream.foreachBatch(store).trigger(availableNow=True)
    writer.start(checkpointLocation=str(folder / "checkpoint")).awaitTermination()


def test_once_does_not_take_a_half_restored_table_for_one_that_has_the_write(
    spark: SparkSession, frail: FrailCluster
) -> None:
    def store() -> None:
        write(spark.range(0), url=frail.urls[0], once="monday", **{"other-rows": "skip"}).save("shop.orders")

    frail.start_nodes()
    frail.run("table", "create", "shop.orders", "--columns", "id long")
    write(spark.range(1), url=frail.urls[0], once="monday").save("shop.orders")
    frail.run("backup", "--to", MONDAY)
    frail.run("table", "drop", "shop.orders", "--yes")
    with held_at(frail, reads_rows, *restore(MONDAY)) as killed:
        killed.kill()
        killed.communicate()

    with pytest.raises(Exception, match="until its restore has finished"):
        store()
    frail.run(*restore(MONDAY))
    store()


def write_while_names_move(spark: SparkSession, client: tidewater.Client, table: str, marks: Path, **more: str) -> None:
    """Writes the prices 0 and 1, in two tasks. Between them, another column takes the name price."""

    def rows(batches: Any) -> Any:
        task = TaskContext.get()
        assert task
        while task.partitionId() == 1 and not (marks / "moved").exists():
            time.sleep(0.1)
        yield from batches
        (marks / "begun").touch()

    frame = spark.range(0, 2, 1, 2).selectExpr("id", "id price").mapInArrow(rows, "id long, price long")
    with ThreadPoolExecutor() as pool:
        done = pool.submit(write(frame, **more).save, table)
        try:
            wait_until(lambda: done.done() or (marks / "begun").exists(), "the first task")
            client.rename_column(table, "price", "old_price")
            client.rename_column(table, "cost", "price")
        finally:
            (marks / "moved").touch()
        done.result()


def test_a_write_keeps_the_names_that_it_began_with(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.moved", "id long, price long, cost long")

    write_while_names_move(spark, client, "web.moved", tmp_path)

    assert rows_of(client, "web.moved") == [{"id": n, "old_price": n, "price": None} for n in range(2)]


def test_a_filter_whose_name_has_moved_replaces_nothing(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.kept", "id long, price long, cost long")
    write(spark.sql("select 9 id, 9 price, 100 cost")).save("web.kept")

    with pytest.raises(Exception, match='the name "price" has passed to another column'):
        write_while_names_move(spark, client, "web.kept", tmp_path, mode="overwrite", replace="id < 2 or price = 100")

    assert ids_of(client, "web.kept") == [9]


def test_a_running_query_carries_on_through_a_rename(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.renamed", "id long, page string")
    (tmp_path / "source").mkdir()
    files = spark.readStream.schema("id long, page string").json(str(tmp_path / "source"))
    query = files.writeStream.format("tidewater").start("web.renamed", checkpointLocation=str(tmp_path / "folder"))

    def store(number: int) -> None:
        (tmp_path / "next").write_text(json.dumps({"id": number, "page": "/"}))
        (tmp_path / "next").rename(tmp_path / f"source/{number}.json")
        query.processAllAvailable()

    try:
        store(0)
        wait_until(lambda: ids_of(client, "web.renamed"), "the first epoch")
        client.rename_column("web.renamed", "page", "url")
        store(1)
        wait_until(lambda: len(ids_of(client, "web.renamed")) == 2, "the second epoch")
    finally:
        query.stop()

    assert rows_of(client, "web.renamed") == [{"id": 0, "url": "/"}, {"id": 1, "url": "/"}]


def test_a_running_query_sees_a_widening_that_follows_a_drop(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path
) -> None:
    secured.create("web.widened", "id int, fax string")
    (tmp_path / "source").mkdir()
    files = spark.readStream.schema("id long").json(str(tmp_path / "source"))
    query = files.writeStream.format("tidewater").start("web.widened", checkpointLocation=str(tmp_path / "folder"))

    def store(number: int) -> None:
        (tmp_path / "next").write_text(json.dumps({"id": number}))
        (tmp_path / "next").rename(tmp_path / f"source/{number}.json")
        query.processAllAvailable()
        wait_until(lambda: number in ids_of(client, "web.widened"), "the epoch")

    try:
        store(0)
        secured.run("table", "drop-column", "web.widened", "fax", "--yes")
        secured.run("table", "widen-column", "web.widened", "id", "long")
        store(2**40)
    finally:
        query.stop()

    assert ids_of(client, "web.widened") == [0, 2**40]


@pytest.mark.parametrize("trouble", ["readded", "widened", "filtered"])
def test_a_query_with_a_former_name_carries_on_through_more(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster, tmp_path: Path, trouble: str
) -> None:
    table = f"web.former_{trouble}"
    secured.create(table, "id int, page string, fax string")
    (tmp_path / "source").mkdir()
    files = spark.readStream.schema("id long, page string").json(str(tmp_path / "source"))
    writer = files.writeStream
    if trouble == "filtered":
        totals = files.groupBy("page").max("id").toDF("page", "id")
        writer = totals.writeStream.outputMode("complete").option("replace", "page = '/'")
    query = writer.format("tidewater").start(table, checkpointLocation=str(tmp_path / "folder"))

    def store(number: int) -> None:
        def stored() -> bool:
            query.processAllAvailable()
            return number in ids_of(client, table)

        (tmp_path / "next").write_text(json.dumps({"id": number, "page": "/"}))
        (tmp_path / "next").rename(tmp_path / f"source/{number}.json")
        wait_until(stored, "the epoch")

    try:
        store(0)
        client.rename_column(table, "page", "url")
        if trouble == "readded":
            secured.run("table", "drop-column", table, "fax", "--yes")
            secured.run("table", "add-column", table, "fax", "long")
        if trouble == "widened":
            secured.run("table", "widen-column", table, "id", "long")
        store(2**40 if trouble == "widened" else 1)
    finally:
        query.stop()

    ids = {"readded": [0, 1], "widened": [0, 2**40], "filtered": [1]}[trouble]
    assert [(row["id"], row["url"]) for row in rows_of(client, table)] == [(each, "/") for each in ids]


def test_a_continuous_trigger_is_refused(spark: SparkSession, secured: SecuredCluster, tmp_path: Path) -> None:
    secured.create("web.ticks", "value long, timestamp timestamptz")
    ticks = spark.readStream.format("rate").option("numPartitions", 1).load().writeStream.format("tidewater")
    query = ticks.trigger(continuous="1 second").start("web.ticks", checkpointLocation=str(tmp_path))

    with pytest.raises(Exception, match="use another trigger"):
        query.awaitTermination(PATIENCE_S)


def test_every_type_by_name(spark: SparkSession, client: tidewater.Client, secured: SecuredCluster) -> None:
    secured.create("web.types", EVERY_TYPE)
    frame = spark.sql("""select
        named_struct('LEVEL', null, 'city', 'Oslo') place, id + 1 ID, true flag, -3Y n, 0.5D ratio, 1e100 score,
        cast(19.99 as decimal(9,2)) price, -12345678901234567890.1234 total, date'2027-01-05' born,
        timestamp_ntz'1969-12-31 23:59:59.999999' wall, timestamp'2027-01-05 21:00:00.123456' seen, '/søk' url,
        x'00ff' body, '123e4567-e89b-12d3-a456-426614174000' ref, array('a', 'b') tags,
        map('x', cast(null as int)) labels, array(named_struct('x', 1.5F), null) stops from range(1)""")

    write(frame.unionByName(spark.sql("select 2 ID"), allowMissingColumns=True)).save("web.types")

    assert rows_of(client, "web.types") == [FULL_ROW, NULL_ROW]


@pytest.mark.parametrize(
    ("columns", "options", "words"),
    [
        ("id, 1 other", {}, 'column "other": the table has no such column'),
        ("'/' url", {}, 'column "id": the table requires this column'),
        ("id, 1.5D url", {}, 'column "url": expected string, found double'),
        ("id, interval 1 day url", {}, 'column "url": no column holds the type interval day'),
        ("nullif(id, 3) id", {}, 'column "id": a value is required'),
        ("id, array(id * 1000000000) counts", {}, 'column "counts.element": "3000000000" does not fit in int'),
        ("id, cast(x'ff' as string) url", {}, 'column "url": the text is not valid UTF-8'),
        ("'00501' id", {}, 'column "id": .* would lose its leading zeros'),
        ("id", {"tokn": "x"}, 'there is no option "tokn"'),
        ("id", {"token": "wrong-0123456789abcdef"}, "TidewaterException: .*token"),
        ("id", {"once": ""}, "the option once is empty"),
        ("id", {"other-rows": "skip"}, "the option once is missing"),
        ("id", {"once": "a", "other-rows": "yes"}, "is fail or skip"),
        ("id", {"once": "a-11", "batch-id": "1"}, "must hold the number in batch-id"),
        ("id", {"once": "a-1", "checkpoint-folder": "none"}, "needs the option batch-id"),
        ("id", {"once": "a-1", "batch-id": "1", "checkpoint-folder": "none"}, "has no file offsets/1"),
        ("id", {"mode": "overwrite"}, "set the option replace"),
        ("id", {"replace": "id > 0"}, "needs the mode overwrite"),
    ],
)
def test_what_does_not_fit_stores_nothing(
    spark: SparkSession,
    client: tidewater.Client,
    secured: SecuredCluster,
    columns: str,
    options: dict[str, str],
    words: str,
) -> None:
    secured.create("web.strict", "id long not null, url string, counts list<int>")

    with pytest.raises(Exception, match=words):
        write(spark.sql(f"select {columns} from range(0, 4, 1, 2)"), **options).save("web.strict")

    assert ids_of(client, "web.strict") == []


def test_small_tasks_make_one_file_which_readers_see_at_once(spark: SparkSession, secured: SecuredCluster) -> None:
    secured.create("web.few", "id long not null")

    write(spark.range(0, 40, 1, 10)).save("web.few")

    url = f"{secured.env['TIDEWATER_URL']}/iceberg/v1/namespaces/web/tables/few"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {secured.TOKEN}"})
    with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=secured.ca_file)) as response:
        summary = json.load(response)["metadata"]["snapshots"][-1]["summary"]
    assert (summary["total-records"], summary["total-data-files"]) == ("40", "1")


def test_once_replace_and_new_columns(spark: SparkSession, client: tidewater.Client, secured: SecuredCluster) -> None:
    secured.create("web.days", "id long not null")
    client.gain_columns("web.days")

    for _ in range(2):
        write(spark.range(4), once="monday").save("web.days")
    write(spark.sql("select 9 id, array('a') tags"), "overwrite", replace="id >= 2").save("web.days")

    assert rows_of(client, "web.days") == [{"id": 0, "tags": None}, {"id": 1, "tags": None}, {"id": 9, "tags": ["a"]}]


def test_a_keys_last_row_in_the_frame_stands_whether_its_task_staged_it_or_not(
    spark: SparkSession, client: tidewater.Client, secured: SecuredCluster
) -> None:
    secured.create("web.latest", "id long, n long, url string", "--key", "id")
    # Of four tasks, the second has enough to stage. Each has a row for the keys from its own number on.
    frame = spark.range(0, 16, 1, 4).where("id % 4 >= id div 4")
    url = "repeat('/', if(id div 4 = 1, 1000000, 1)) url"
    write(frame.selectExpr("id % 4 id", "id div 4 n", url, "id = 15 _delete")).save("web.latest")
    assert [(row["id"], row["n"]) for row in rows_of(client, "web.latest")] == [(0, 0), (1, 1), (2, 2)]

    with pytest.raises(Exception, match="has a key, so it cannot be overwritten"):
        write(frame, "overwrite", replace="id >= 0").save("web.latest")
