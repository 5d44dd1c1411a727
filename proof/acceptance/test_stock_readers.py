"""Tidewater encodes Parquet and Iceberg itself. Here the examples' engines read every type and partition transform."""

import math
import operator
import os
import re
from collections.abc import Callable, Iterator
from decimal import Decimal
from typing import Any

import follow_with_pyiceberg
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pytest
import read_with_duckdb
import read_with_polars
import read_with_pyiceberg
import read_with_spark
import tidewater
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.expressions import EqualTo, GreaterThanOrEqual, In, IsNull, LessThan
from pyiceberg.manifest import ManifestEntryStatus
from pyiceberg.table.snapshots import Snapshot
from pyspark.errors import StreamingQueryException
from pyspark.sql import SparkSession
from pyspark.sql import functions as F
from tidewater import Client, Receipt

import filter_model as model
from conftest import running
from edge_rows import NESTED, PRIMITIVES, Row, comparable, rows_of, schema_of
from harness import SPARK_ENV, Cluster, DevCluster, MinioCluster, iceberg_jars, load_when_ready, wait_until
from known import known, the_fault

Reader = Callable[[Receipt], pa.Table]


TRANSFORMS = [
    *(column for column in PRIMITIVES if column not in ("single", "wide", "visit")),
    *(f"{unit}({column})" for unit in ("year", "month", "day") for column in ("born", "wall", "seen")),
    *(f"hour({column})" for column in ("wall", "seen")),
    *(f"bucket(16, {column})" for column in PRIMITIVES if column not in ("flag", "single", "wide")),
    *(f"truncate(4, {column})" for column in ("small", "large", "text", "bytes")),
    *(f"truncate(10, {column})" for column in ("small", "large")),
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory, pytestconfig: pytest.Config) -> Iterator[Cluster]:
    """One store only, because Spark's JVM outlives its session and keeps the keys that it started with."""
    directory = tmp_path_factory.mktemp("cluster")
    if pytestconfig.getoption("minio"):
        minio = MinioCluster(directory)
        minio.env |= {"TIDEWATER_WORKERS": "3"}
        yield from running(minio)
    else:
        yield from running(DevCluster(directory, "workers=3"))


@pytest.fixture(scope="module")
def tw(cluster: Cluster) -> Iterator[Client]:
    with pytest.MonkeyPatch.context() as patch, tidewater.connect() as client:
        for name in [name for name in os.environ if name.startswith(("TIDEWATER_", "AWS_"))]:
            patch.delenv(name)
        for name, value in (cluster.env | SPARK_ENV).items():
            patch.setenv(name, value)
        patch.setenv("PYSPARK_SUBMIT_ARGS", f"--master local[2] --jars {iceberg_jars()} pyspark-shell")
        yield client


@pytest.fixture(scope="module")
def spark(tw: Client) -> Iterator[SparkSession]:
    with read_with_spark.start_spark() as session:
        session.conf.set("spark.sql.session.timeZone", "UTC")
        yield session


@pytest.fixture(params=["pyiceberg", "polars", "spark", "duckdb"])
def engine(request: pytest.FixtureRequest) -> str:
    return request.param


@pytest.fixture
def read(engine: str, spark: SparkSession) -> Reader:
    readers: dict[str, Reader] = {
        "pyiceberg": lambda receipt: read_with_pyiceberg.pinned(receipt).scan().to_arrow(),
        "polars": lambda receipt: read_with_polars.pinned(receipt).collect().to_arrow(),
        "spark": lambda receipt: read_with_spark.pinned(spark, receipt).toArrow(),
        "duckdb": lambda receipt: read_with_duckdb.pinned(receipt).to_arrow_table(),
    }
    return readers[engine]


def create(tw: Client, schema: pa.Schema, **options: Any) -> str:
    return tw.create_table(f"stock.t{len(tw.list_tables('stock'))}", schema, **options).name


def readable_checkpoint(tw: Client, table: str) -> Receipt:
    """Stricter than the example's: it gives up in time, and only a change of columns excuses a withheld location."""
    receipts: list[Receipt] = []

    def is_given() -> bool:
        receipts.append(tw.checkpoint(table))
        withheld = receipts[-1].metadata_location.startswith("checkpoint-again://")
        assert not withheld or tw.describe_table(table).schema_id > 0, f"{table} is withheld, yet no column has changed"
        return not withheld

    wait_until(is_given, f"a receipt of {table} that stock readers may use")
    return receipts[-1]


def store(tw: Client, table: str, rows: list[Row], stream: str = "job") -> Receipt:
    with tw.stream(table, stream) as writer:
        writer.append(rows)
    return readable_checkpoint(tw, table)


def as_read_by(engine: str, rows: list[Row]) -> list[Row]:
    """PyIceberg reads a null list or map of structs as an empty one, whoever wrote the file."""
    if engine != "pyiceberg":
        return rows
    return [row | {"route": row["route"] or [], "places": row["places"] or []} for row in rows]


@pytest.mark.parametrize("count", [0, 1, 20_000])
def test_every_type(tw: Client, engine: str, read: Reader, count: int) -> None:
    rows = rows_of(PRIMITIVES | NESTED, count)
    receipt = store(tw, create(tw, schema_of(PRIMITIVES | NESTED)), rows)

    assert comparable(read(receipt)) == comparable(as_read_by(engine, rows))


@pytest.fixture(scope="module")
def raw_pages(tw: Client) -> tuple[Receipt, list[Row]]:
    """A table whose pass did not compress, because more checkpoints came at once than there are workers."""
    rows = rows_of(PRIMITIVES | NESTED, 3000)
    batch = pa.Table.from_pylist(rows, schema_of(PRIMITIVES | NESTED))
    found = []

    def burst() -> list[Receipt]:
        tables = [create(tw, batch.schema) for _ in range(12)]
        for table in tables:
            with tw.stream(table, "job") as writer:
                writer.append(batch)
        for receipt in tw.checkpoint(tables):
            files = read_with_pyiceberg.pinned(receipt).scan().plan_files()
            if any(re.search(r"-r\d+-s0-", task.file.file_path) for task in files):
                found.append(receipt)
        return found

    wait_until(burst, "a burst that leaves raw pages")
    return found[0], rows


def test_every_type_in_raw_pages(raw_pages: tuple[Receipt, list[Row]], engine: str, read: Reader) -> None:
    receipt, rows = raw_pages

    assert comparable(read(receipt)) == comparable(as_read_by(engine, rows))


def test_both_clients_read_raw_pages(raw_pages: tuple[Receipt, list[Row]], cluster: Cluster) -> None:
    receipt, rows = raw_pages

    assert comparable(receipt.to_arrow()) == comparable(rows)
    assert comparable(cluster.scan(receipt.table)) == comparable(rows)


@pytest.fixture(scope="module")
def two_schemas(tw: Client) -> tuple[Receipt, list[Row]]:
    """A table whose one merge holds rows from before and after a change of schema, and so has a file of each."""
    rows = rows_of(PRIMITIVES | NESTED, 300)
    table = create(tw, schema_of(PRIMITIVES))
    with tw.stream(table, "old") as old:
        old.append([{name: row[name] for name in ("id", *PRIMITIVES)} for row in rows[:100]])
    for name, (kind, _) in NESTED.items():
        tw.add_column(table, name, kind)
    with tw.stream(table, "new") as new:
        new.append(rows[100:])

    return readable_checkpoint(tw, table), [row | dict.fromkeys(NESTED) for row in rows[:100]] + rows[100:]


def test_every_type_across_a_change_of_schema(
    two_schemas: tuple[Receipt, list[Row]], engine: str, read: Reader
) -> None:
    receipt, rows = two_schemas

    # The first file lacks the nested columns, and there every engine gives the nulls that were written.
    assert comparable(read(receipt)) == comparable(rows[:100] + as_read_by(engine, rows[100:]))


def test_a_receipt_stays_pinned_through_later_commits_and_compaction(tw: Client, read: Reader) -> None:
    table = create(tw, pa.schema({"id": "int64"}), tablets=3)
    receipts = [store(tw, table, [{"id": n}], f"job-{n}") for n in range(25)]

    assert comparable(read(receipts[1])) == [{"id": 0}, {"id": 1}]
    assert comparable(read(receipts[-1])) == [{"id": n} for n in range(25)]


def test_pyiceberg_lists_the_files_that_compaction_added_and_deleted(tw: Client) -> None:
    table = create(tw, pa.schema({"id": "int64"}))
    for n in range(16):
        store(tw, table, [{"id": n}], f"job-{n}")

    def compactions() -> list[Snapshot]:
        history = read_with_pyiceberg.pinned(readable_checkpoint(tw, table)).snapshots()
        return [snapshot for snapshot in history if snapshot.summary and snapshot.summary["deleted-data-files"]]

    wait_until(compactions, "a compaction")
    [snapshot] = compactions()
    entries = (
        read_with_pyiceberg.pinned(readable_checkpoint(tw, table)).inspect.entries(snapshot.snapshot_id).to_pylist()
    )

    own = [entry for entry in entries if entry["snapshot_id"] == snapshot.snapshot_id]
    added, *deleted = sorted(own, key=lambda entry: entry["status"])
    assert added["status"] == ManifestEntryStatus.ADDED
    assert [entry["status"] for entry in deleted] == [ManifestEntryStatus.DELETED] * added["data_file"]["record_count"]


def test_old_files_and_old_writers_read_in_the_new_schema(tw: Client, read: Reader) -> None:
    table = create(tw, pa.schema({"id": pa.int32(), "ratio": pa.float32(), "cents": pa.decimal128(9, 2)}))
    store(tw, table, [{"id": 1, "ratio": 0.5, "cents": -1}])
    with tw.stream(table, "old") as old:
        old.append([{"id": 2, "ratio": 0.5, "cents": -1}]).result()
        for column, wider in {"id": "long", "ratio": "double", "cents": "decimal(30,2)"}.items():
            tw.widen_column(table, column, wider)
        tw.add_column(table, "note", "string")
        old.append([{"id": 3, "ratio": 0.5, "cents": -1}])
    new = {"id": 2**40, "ratio": 0.1, "cents": 10**20, "note": "new"}
    expected = [*({"id": n, "ratio": 0.5, "cents": -1, "note": None} for n in (1, 2, 3)), new]

    receipt = store(tw, table, [new])

    assert comparable(receipt.to_polars().to_arrow()) == expected
    assert comparable(read(receipt)) == expected


@pytest.fixture(scope="module", params=TRANSFORMS)
def partitioned(request: pytest.FixtureRequest, tw: Client) -> tuple[Receipt, str, list[Row]]:
    column = request.param.rstrip(")").replace("(", " ").split()[-1]
    columns = {column: PRIMITIVES[column]}
    rows = rows_of(columns, 60)
    return store(tw, create(tw, schema_of(columns), partition_by=[request.param]), rows), column, rows


def test_every_partition_transform(partitioned: tuple[Receipt, str, list[Row]], read: Reader) -> None:
    receipt, _, rows = partitioned

    assert comparable(read(receipt)) == comparable(rows)


@pytest.mark.parametrize("engine", ["pyiceberg", "polars", "spark"])
def test_pruning_by_partition_and_bounds_keeps_every_match(
    partitioned: tuple[Receipt, str, list[Row]], spark: SparkSession, engine: str
) -> None:
    receipt, column, rows = partitioned
    kind, values = PRIMITIVES[column]
    for value in [None, *values]:
        if engine == "pyiceberg":
            test = IsNull(column) if value is None else EqualTo(column, value)  # type: ignore
            found = read_with_pyiceberg.pinned(receipt).scan(test).to_arrow()
        elif engine == "polars":
            literal = value.bytes if column == "visit" and value else value
            keep = pl.col(column).is_null() if value is None else pl.col(column) == literal
            found = read_with_polars.pinned(receipt).filter(keep).collect().to_arrow()
        else:
            frame = read_with_spark.pinned(spark, receipt)
            literal = F.lit(value if kind in (pa.binary(), pa.bool_()) else str(value))
            same = F.col(column) == literal.cast(frame.schema[column].dataType)
            found = frame.where(F.col(column).isNull() if value is None else same).toArrow()

        assert comparable(found) == comparable([row for row in rows if row[column] == value]), value


def store_a_file_each(tw: Client, schema: pa.Schema, files: list[list[Any]], **options: Any) -> Receipt:
    table = create(tw, schema, **options)
    return [store(tw, table, [{schema.names[0]: value} for value in values]) for values in files][-1]


def test_engines_that_put_nan_above_every_number_find_it_there(tw: Client, spark: SparkSession) -> None:
    receipt = store_a_file_each(tw, pa.schema({"ratio": "float64"}), [[1.0, math.nan], [math.nan], [None, math.nan]])

    assert read_with_spark.pinned(spark, receipt).where("ratio > 5").count() == 3
    assert read_with_polars.pinned(receipt).filter(pl.col("ratio") > 5.0).collect().height == 3
    assert read_with_pyiceberg.pinned(receipt).scan("ratio is nan").to_arrow().num_rows == 3


@pytest.mark.parametrize("precision", [4, 18, 30, 38])
def test_decimal_bounds_take_the_fewest_bytes_and_polars_skips_no_match(tw: Client, precision: int) -> None:
    amounts: list[list[str | None]] = [
        ["-12.34"],
        ["-0.01", "-5.00"],
        ["-7.00", "9.00"],
        ["-3.00", None],
        ["0.00", "1.28"],
        [None],
    ]
    files = [[Decimal(text) if text else None for text in file] for file in amounts]
    receipt = store_a_file_each(tw, pa.schema({"d": pa.decimal128(precision, 2)}), files)

    listed = [task.file for task in read_with_pyiceberg.pinned(receipt).scan().plan_files()]
    bounds = [bound for file in listed for bound in (*file.lower_bounds.values(), *file.upper_bounds.values())]
    numbers = [int.from_bytes(bound, signed=True) for bound in bounds]
    assert [len(bound) for bound in bounds] == [max(n, ~n).bit_length() // 8 + 1 for n in numbers]
    assert {128, 900} < set(numbers)
    everything = read_with_polars.pinned(receipt).collect()
    d, values = pl.col("d"), everything["d"].drop_nulls().to_list()
    comparisons = [operator.lt, operator.le, operator.eq, operator.ne, operator.ge, operator.gt]
    tests = [compare(d, value) for compare in comparisons for value in values]
    tests += [d.is_between(value, value) for value in values] + [d < -1, d.is_null(), d.is_not_null()]
    for test in tests:
        assert read_with_polars.pinned(receipt).filter(test).collect().height == everything.filter(test).height, test


def test_a_range_finds_the_integers_that_truncate_cannot_round_down(tw: Client, spark: SparkSession) -> None:
    receipt = store_a_file_each(tw, pa.schema({"n": "int32"}), [[-(2**31), 5]], partition_by=["truncate(10, n)"])

    assert read_with_spark.pinned(spark, receipt).where("n < 0").count() == 1
    assert read_with_polars.pinned(receipt).filter(pl.col("n") < 0).collect().height == 1
    assert read_with_pyiceberg.pinned(receipt).scan("n < 0").to_arrow().num_rows == 1


def test_a_required_field_of_a_null_struct_is_null(tw: Client, spark: SparkSession) -> None:
    inner = pa.field("t", pa.struct([pa.field("a", pa.int64(), nullable=False)]), nullable=False)
    receipt = store_a_file_each(tw, pa.schema({"s": pa.struct([inner])}), [[None], [None, {"t": {"a": 1}}]])

    for test, count in [("s.t.a is null", 2), ("s.t.a is not null", 1)]:
        assert read_with_pyiceberg.pinned(receipt).scan(test).to_arrow().num_rows == count
        assert read_with_spark.pinned(spark, receipt).where(test).count() == count


@pytest.mark.parametrize("partition_by", [["region", "tier"], ["truncate(1, region)", "bucket(4, tier)"]])
def test_a_null_partition_is_not_unequal(tw: Client, spark: SparkSession, partition_by: list[str]) -> None:
    table = create(tw, pa.schema({"region": pa.string(), "tier": pa.int32()}), partition_by=partition_by)
    receipt = store(tw, table, [{"region": "eu", "tier": 1}, {"region": "us", "tier": 2}, {}])

    for test in ("not (region = 'eu' and tier = 1)", "region != 'eu' or tier = 7", "tier != 1"):
        assert len(read_with_spark.pinned(spark, receipt).where(test).collect()) == 1, test
        assert read_with_pyiceberg.pinned(receipt).scan(test).count() == 1, test


def test_nor_is_it_below_every_value(tw: Client, spark: SparkSession) -> None:
    table = create(tw, pa.schema({"n": pa.int32(), "text": pa.string()}), partition_by=["n", "text"])
    stem = "m" * 70  # Bounds are cut short, so only the partition's value can tell these apart.
    receipt = store(tw, table, [{"n": 1, "text": stem + "a"}, {"text": stem + "z"}])

    assert len(read_with_spark.pinned(spark, receipt).where(f"n < 5 or text <= '{stem}a'").collect()) == 1


@pytest.mark.parametrize("kind", [pa.float32(), pa.float64()])
def test_pyiceberg_finds_a_file_of_zeros_in_a_set(tw: Client, kind: pa.DataType) -> None:
    receipt = store_a_file_each(tw, pa.schema({"x": kind}), [[0.0, 0.0], [0.0, None], [0.0, 7.0]])

    assert read_with_pyiceberg.pinned(receipt).scan(In("x", [0.0, 1.5])).to_arrow().num_rows == 4  # type: ignore


def test_a_filter_on_a_partition_column_skips_other_files(tw: Client) -> None:
    """Every bucket's bounds span nearly all ids, so only the partition can rule a file out."""
    table = create(tw, pa.schema({"id": "int64"}), partition_by=["bucket(16, id)"])
    stored = read_with_pyiceberg.pinned(store(tw, table, [{"id": n} for n in range(1000)]))

    assert len(list(stored.scan().plan_files())) == 16
    assert len(list(stored.scan("id = 500").plan_files())) == 1


def test_spark_sees_unmerged_rows_through_the_fresh_catalog(tw: Client, spark: SparkSession) -> None:
    table = create(tw, pa.schema({"id": "int64"}))
    with tw.stream(table, "job") as stream:
        for count in (1, 2):
            stream.append([{"id": count}]).result()

            assert spark.sql(f"select * from fresh.{table}").count() == count


@pytest.fixture(scope="module", params=["as merged", "widened", "widened and compacted"])
def modelled(request: pytest.FixtureRequest, tw: Client) -> tuple[Receipt, list[Row]]:
    table = create(tw, model.SCHEMA)
    rows = model.file_of(0, model.EARLY | model.LATE)
    store(tw, table, rows)
    tw.add_column(table, "added", model.ADDED["added"][0])
    readable_checkpoint(tw, table)  # Now, so that the rewrite joins none of the later files.
    for number in range(1, 5):
        store(tw, table, file := model.file_of(number, model.COLUMNS))
        rows += file
    if request.param != "as merged":
        for column, wider in model.WIDENED.items():
            tw.widen_column(table, column, wider)
    if request.param == "widened and compacted":
        tw.add_column(table, "last", "int")
    return readable_checkpoint(tw, table), rows


def in_spark_sql(value: Any, kind: str) -> str:
    return f"X'{value.hex()}'" if isinstance(value, bytes) else f"cast('{value}' as {kind})"


def test_spark_filters_as_the_model_does(modelled: tuple[Receipt, list[Row]], spark: SparkSession) -> None:
    receipt, rows = modelled
    frame = read_with_spark.pinned(spark, receipt)
    frame.createOrReplaceTempView("t")
    kinds = dict(zip(model.paths(), (kind for _, kind in frame.select(*model.paths()).dtypes), strict=True))
    # Spark takes a while over each scan, and has no fault of its own with the other types.
    tests = [test for test in model.filters() if kinds[test.path] in ("float", "double") or "visit" in test.path]
    scans = [
        f"select {n} test, id from t where {path} {comparison} {in_spark_sql(value, kinds[path])}"
        for n, (path, comparison, value) in enumerate(tests)
    ]
    found = sorted(spark.sql(" union all ".join(scans)).collect())
    assert [test for n, test in enumerate(tests) if [i for m, i in found if m == n] != test.finds(rows)] == []


def test_spark_aggregates_as_the_model_does(modelled: tuple[Receipt, list[Row]], spark: SparkSession) -> None:
    receipt, rows = modelled
    read_with_spark.pinned(spark, receipt).createOrReplaceTempView("t")
    for path in ("wide", "loss", "huge", "debt", "inner.debt", "large", "grown", "late_wide", "added"):
        held = [value for row in rows if (value := model.at(row, path)) is not None]
        [answer] = spark.sql(f"select min({path}), max({path}), count({path}) from t").collect()
        expected = (min(held), max(held), len(held))
        assert [(n, math.copysign(1, n)) for n in answer] == [(n, math.copysign(1, n)) for n in expected], path


def test_pyiceberg_filters_as_the_model_does(modelled: tuple[Receipt, list[Row]]) -> None:
    receipt, rows = modelled
    table = read_with_pyiceberg.pinned(receipt)
    expressions: dict[str, Any] = {"<": LessThan, "=": EqualTo, ">=": GreaterThanOrEqual}

    def found(test: model.Filter) -> list[int]:
        scan = table.scan(expressions[test.comparison](test.path, test.value), selected_fields=("id",))
        return sorted(scan.to_arrow()["id"].to_pylist())

    # Arrow has no order for UUIDs, and says so.
    tests = [test for test in model.filters() if "visit" not in test.path]
    assert [test for test in tests if found(test) != test.finds(rows)] == []


def test_polars_filters_as_the_model_does(modelled: tuple[Receipt, list[Row]]) -> None:
    receipt, rows = modelled

    def found(test: model.Filter) -> list[int]:
        value = test.value.bytes if test.path == "visit" else test.value
        keep = model.COMPARISONS[test.comparison](pl.col(test.path), value)
        return sorted(read_with_polars.pinned(receipt).filter(keep).select("id").collect()["id"])

    # It fails on any filter on a struct that holds a decimal or a date: see test_known_readers.py.
    tests = [test for test in model.filters() if "." not in test.path]
    assert [test for test in tests if found(test) != test.finds(rows)] == []


def test_filters_on_columns_widened_after_a_merge(tw: Client) -> None:
    table = create(tw, pa.schema({"n": pa.int32(), "x": pa.float32(), "d": pa.decimal128(9, 2)}))
    store(tw, table, [{"n": 5, "x": 0.5, "d": -1}])
    for column, wider in {"n": "long", "x": "double", "d": "decimal(38,2)"}.items():
        tw.widen_column(table, column, wider)
    receipt = readable_checkpoint(tw, table)

    assert read_with_pyiceberg.pinned(receipt).scan("n = 5 and x > 0.25 and d < 0.00").to_arrow().num_rows == 1
    assert read_with_polars.pinned(receipt).filter(pl.col("n") == 5).select("n").collect().height == 1
    assert read_with_polars.pinned(receipt).filter(pl.col("d") < 0).collect().height == 1


# As a float, 0.1 is 0.10000000149 and 0.7 is 0.69999998808.
AFTER_WIDENING = {
    "{x} > 0.1": [1, 2],
    "{x} < 0.7": [1, 2, 3],
    "{x} = 0.1": [],
    "{x} != 0.1": [1, 2, 3],
    "{x} in (0.1, 0.7)": [],
    "{n} in (5, 3000000000)": [2],
    "{n} != 3000000000": [1, 2, 3],
    "{n} < 3000000000": [1, 2, 3],
    "{d} < 1234567.50": [1, 2, 3],
}


@pytest.mark.parametrize("through", ["a receipt", "the catalog"])
@pytest.mark.parametrize("path", ["", "s."])
@pytest.mark.parametrize(("column", "wider"), [("x", "double"), ("n", "long"), ("d", "decimal(12,2)")])
def test_pyiceberg_filters_straight_after_a_widening(
    tw: Client, column: str, wider: str, path: str, through: str
) -> None:
    narrow = {"x": pa.float32(), "n": pa.int32(), "d": pa.decimal128(5, 2)}
    table = create(tw, pa.schema({"id": pa.int64(), **narrow, "s": pa.struct(narrow)}), tablets=2)
    values = [{"x": x, "n": n, "d": 1} for x, n in [(0.1, 2**31 - 1), (0.7, 5), (0.01, 7)]]
    rows = [{"id": number, **row, "s": row} for number, row in enumerate(values, 1)]
    store(tw, table, rows[:2])
    with tw.stream(table, "unmerged") as stream:
        stream.append(rows[2:])
    if through == "the catalog":
        readable_checkpoint(tw, table)

    tw.widen_column(table, path + column, wider)

    if through == "the catalog":
        loaded = load_when_ready(
            RestCatalog("tidewater", uri=os.environ["TIDEWATER_URL"].split(",")[0] + "/iceberg"), table
        )
    else:
        loaded = read_with_pyiceberg.pinned(readable_checkpoint(tw, table))
    tests = {test: ids for test, ids in AFTER_WIDENING.items() if test.startswith("{" + column)}
    scans = {test: loaded.scan(test.format(**{column: path + column})) for test in tests}
    assert {test: sorted(scan.to_arrow()["id"].to_pylist()) for test, scan in scans.items()} == tests


def count_not_ok(receipt: Receipt, column: str) -> int:
    """PyIceberg's `!=` alone also passes the rows from before a column was added, as docs/readers.md says."""
    return read_with_pyiceberg.pinned(receipt).scan(f"{column} != 'ok' and {column} is not null").to_arrow().num_rows


def count_in_polars(receipt: Receipt, where: pl.Expr) -> int:
    """Polars 1.44 cannot push a filter down into a file whose struct lacks the field."""
    frame = read_with_polars.pinned(receipt).filter(where)
    return frame.collect(optimizations=pl.QueryOptFlags(predicate_pushdown=False)).height


def test_pyiceberg_filters_straight_after_a_column_is_added(tw: Client) -> None:
    table = create(tw, pa.schema({"id": pa.int64()}))
    store(tw, table, [{"id": 1}])

    tw.add_column(table, "status", "string")

    receipt = tw.checkpoint(table)
    assert count_not_ok(receipt, "status") == 0
    assert read_with_pyiceberg.pinned(receipt).scan("status is null").to_arrow().num_rows == 1


def test_pyiceberg_filters_straight_after_each_column_that_a_writer_brings(tw: Client) -> None:
    table = create(tw, pa.schema({"id": pa.int64()}))
    tw.gain_columns(table, True)
    store(tw, table, [{"id": 1}])

    for column in ("first", "second"):
        with tw.stream(table, column) as stream:
            stream.append([{"id": 2, column: "bad"}])

        assert count_not_ok(tw.checkpoint(table), column) == 1


def test_filters_on_a_struct_that_has_gained_hundreds_of_fields(tw: Client, spark: SparkSession) -> None:
    table = create(tw, pa.schema({"s": pa.struct({"a": pa.int64()})}))
    store(tw, table, [{"s": {"a": 1}}, {"s": None}, {"s": {"a": None}}])
    tw.add_column(table, "s.many", pa.struct({f"f{n}": pa.int64() for n in range(300)}))
    tw.add_column(table, "s.status", "string")
    receipt = store(tw, table, [{"s": {"status": "bad"}}])

    assert count_not_ok(receipt, "s.status") == 1
    assert count_in_polars(receipt, pl.col("s").struct.field("status") == "bad") == 1
    assert read_with_polars.pinned(receipt).collect()["s"].null_count() == 1
    assert read_with_spark.pinned(spark, receipt).where("s is not null and s.status is null").count() == 2


def test_filters_on_fields_that_older_rows_lack(tw: Client) -> None:
    table = create(tw, pa.schema({"s": pa.struct({"a": pa.int64()})}))
    store(tw, table, [{"s": {"a": 1}}])
    with tw.stream(table, "old") as old:
        tw.add_column(table, "status", "string")
        tw.add_column(table, "s.b", "long")
        readable_checkpoint(tw, table)
        old.append([{"s": {"a": 2}}])
    receipt = store(tw, table, [{"s": {"a": 3, "b": 4}, "status": "bad"}])

    assert count_not_ok(receipt, "status") == 1
    assert count_in_polars(receipt, pl.col("s").struct.field("b") == 4) == 1


def test_older_rows_gain_hundreds_of_columns_of_every_type(tw: Client, spark: SparkSession, read: Reader) -> None:
    table = create(tw, pa.schema({"id": pa.int64()}))
    store(tw, table, [{"id": n} for n in range(100)])
    tw.add_column(table, "many", pa.struct({f"f{n}": pa.int64() for n in range(300)}))
    tw.add_column(table, "box", pa.struct([pa.field("tags", pa.list_(pa.string()), nullable=False)]))
    for name, (kind, _) in PRIMITIVES.items():
        tw.add_column(table, name, kind)
    receipt = store(tw, table, [{"id": -1, "text": "bad"}])

    assert count_not_ok(receipt, "text") == 1
    assert read_with_spark.pinned(spark, receipt).where("text is null and many.f7 is null").count() == 100
    assert {len(column) - column.null_count for column in read(receipt).drop_columns(["id", "text"]).columns} == {0}


def places(a: str, b: str) -> pa.Schema:
    pair = pa.struct({a: pa.int64(), b: pa.int64()})
    nested = [("s", pair), ("items", pa.list_(pair)), ("places", pa.map_(pa.string(), pair))]
    return pa.schema([("id", pa.int64()), *pair, *nested, ("deep", pa.list_(pa.list_(pair)))])


def row_of(pair: Row) -> Row:
    return {
        "id": next(iter(pair.values())),
        **pair,
        "s": pair,
        "items": [pair],
        "deep": [[pair]],
        "places": [("key", pair)],
    }


@pytest.fixture(scope="module")
def changed_columns(tw: Client) -> list[tuple[Receipt, list[Row]]]:
    """A receipt and its rows after each step of a migration, which writers outlast."""
    table, steps = create(tw, places("a", "b"), tablets=2), []

    def swap(place: str) -> None:
        for old, new in ("a", "between"), ("b", "a"), ("between", "b"):
            tw.rename_column(table, place + old, new)

    with tw.stream(table, "old") as old:
        store(tw, table, [row_of({"a": 1, "b": 2})])
        swap("")
        swap("s.")
        steps.append(
            (readable_checkpoint(tw, table), [row_of({"a": 1, "b": 2}) | {"b": 1, "a": 2, "s": {"b": 1, "a": 2}}])
        )
        swap("items.")
        swap("places.")
        swap("deep.")
        old.append([row_of({"a": 3, "b": 4})])
        steps.append((readable_checkpoint(tw, table), [row_of({"b": 1, "a": 2}), row_of({"b": 3, "a": 4})]))
    with tw.stream(table, "old") as old:
        part = tw.stage(table, [row_of({"b": 7, "a": 8})])
        for place in "", "s.", "items.", "places.", "deep.":
            tw.drop_column(table, place + "a")
        old.append([row_of({"b": 5, "a": 6})])
    for place in "", "s.", "items.", "places.", "deep.":
        tw.add_column(table, place + "a", "long")
    with tw.transaction(table, "job") as job:
        job.commit(parts=[part])
    return [*steps, (readable_checkpoint(tw, table), [row_of({"b": n, "a": None}) for n in (1, 3, 5, 7)])]


def test_renamed_and_dropped_columns(changed_columns: list[tuple[Receipt, list[Row]]], read: Reader) -> None:
    for receipt, rows in changed_columns:
        for found in read(receipt), receipt.to_arrow():
            assert comparable(found) == comparable(rows)


def test_filters_go_by_the_new_names(changed_columns: list[tuple[Receipt, list[Row]]], spark: SparkSession) -> None:
    for receipt, _ in changed_columns:
        assert read_with_pyiceberg.pinned(receipt).scan("b = 1 and s.b = 1").to_arrow().num_rows == 1
        assert read_with_spark.pinned(spark, receipt).where("b = 1 and s.b = 1").count() == 1
        for column in pl.col("b"), pl.col("s").struct.field("b"):
            assert read_with_polars.pinned(receipt).filter(column == 1).collect().height == 1


def test_a_partition_column_is_renamed(tw: Client, spark: SparkSession) -> None:
    table = create(tw, pa.schema({"a": pa.int64(), "b": pa.int64()}), partition_by=["a", "bucket(4, b)"])
    store(tw, table, [{"a": n, "b": n} for n in range(5)])
    tw.rename_column(table, "a", "x")
    assert tw.rename_column(table, "b", "y").partition_by == ["x", "bucket(4, y)"]
    receipt = store(tw, table, [{"x": 1, "y": 1}])

    assert read_with_pyiceberg.pinned(receipt).scan("x = 1 and y = 1").to_arrow()["x"].to_pylist() == [1, 1]
    assert read_with_spark.pinned(spark, receipt).where("x = 1 and y = 1").count() == 2
    assert read_with_polars.pinned(receipt).filter(x=1, y=1).collect().height == 2


@pytest.fixture(scope="module")
def made_optional(tw: Client) -> tuple[Receipt, list[Row]]:
    """Files from before and after some fields were made optional, among them those that the table is partitioned by."""

    def required(name: str, kind: pa.DataType | None = None) -> pa.Field:
        return pa.field(name, kind or pa.int64(), nullable=False)

    def row(n: int, value: int | None) -> Row:
        pair = None if value is None else {"x": value}
        flat = {"id": n, "n": value, "part": value, "hashed": value}
        return flat | {"s": {"x": value}, "whole": pair, "tags": [value], "counts": [("k", value)]}

    columns = [required(name) for name in ("id", "n", "part", "hashed")]
    columns += [required(name, pa.struct([required("x")])) for name in ("s", "whole")]
    columns += [
        required("tags", pa.list_(required("element"))),
        required("counts", pa.map_(pa.string(), required("value"))),
    ]
    table = create(tw, pa.schema(columns), tablets=2, partition_by=["part", "bucket(2, hashed)"])
    store(tw, table, [row(0, 1)])
    with tw.stream(table, "old") as old, tw.transaction(table, "atomic") as job:
        part = tw.stage(table, [row(1, 2)])
        for path in "n", "part", "hashed", "s.x", "whole", "tags.element", "counts.value":
            tw.allow_null(table, path)
        old.append([row(2, 1)])
        job.commit(parts=[part])
    with tw.stream(table, "new") as new:
        new.append([row(3, None), row(4, 2)])
    receipt = tw.checkpoint(table)
    assert not receipt.metadata_location.startswith("checkpoint-again://")
    return receipt, [row(n, value) for n, value in enumerate([1, 2, 1, None, 2])]


def test_fields_that_were_made_optional(made_optional: tuple[Receipt, list[Row]], read: Reader) -> None:
    receipt, rows = made_optional
    for found in read(receipt), receipt.to_arrow():
        assert comparable(found) == comparable(rows)


@pytest.mark.parametrize("path", ["n", "part", "hashed", "s.x", "whole.x"])
def test_filters_find_their_nulls(made_optional: tuple[Receipt, list[Row]], spark: SparkSession, path: str) -> None:
    receipt, _ = made_optional
    top, _, inner = path.partition(".")
    column = pl.col(top).struct.field(inner) if inner else pl.col(top)
    for test, expression, ids in [
        ("is null", column.is_null(), [3]),
        ("is not null", column.is_not_null(), [0, 1, 2, 4]),
        ("= 2", column == 2, [1, 4]),
    ]:
        where = f"{path} {test}"
        assert sorted(read_with_pyiceberg.pinned(receipt).scan(where).to_arrow()["id"].to_pylist()) == ids
        assert sorted(row.id for row in read_with_spark.pinned(spark, receipt).where(where).collect()) == ids
        assert sorted(read_with_polars.pinned(receipt).filter(expression).collect()["id"]) == ids


def test_a_table_that_has_had_several_layouts(tw: Client, spark: SparkSession) -> None:
    table = create(tw, pa.schema({"id": pa.int64(), "n": pa.int32()}), tablets=2, partition_by=["n"])
    layouts: list[list[str]] = [["bucket(2, n)"], [], ["bucket(3, n)", "tag"], ["n", "truncate(8, id)"]]
    with tw.stream(table, "old") as old:
        tw.add_column(table, "tag", "string")
        for step, layout in enumerate(layouts):
            old.append([{"id": 20 * step + n, "n": n % 5} for n in range(10)]).result()
            store(tw, table, [{"id": 20 * step + n, "n": n % 5, "tag": "x"} for n in range(10, 20)])
            assert tw.partition_by(table, layout).partition_by == layout
    assert tw.sort_by(table, ["n", "id desc"]).sort_by == ["n", "id desc"]

    def is_sorted() -> bool:
        tasks = read_with_pyiceberg.pinned(readable_checkpoint(tw, table)).scan().plan_files()
        return all("-o" in task.file.file_path.rpartition("/")[2] for task in tasks)

    wait_until(is_sorted, "every file to be sorted")
    receipt = store(tw, table, [{"id": 80, "n": 0}])

    found = [
        receipt.to_arrow().filter(pc.field("n") == 0),
        tw.scan(table, where="n = 0").to_arrow(),
        read_with_pyiceberg.pinned(receipt).scan("n = 0").to_arrow(),
        read_with_polars.pinned(receipt).filter(n=0).collect().to_arrow(),
        read_with_spark.pinned(spark, receipt).where("n = 0").toArrow(),
    ]
    assert [sorted(rows["id"].to_pylist()) for rows in found] == 5 * [list(range(0, 81, 5))]


def test_names_with_dots(tw: Client, spark: SparkSession, read: Reader) -> None:
    inner = pa.struct({"c.d": pa.int64()})
    schema = pa.schema({"id": pa.int64(), "a.b": pa.int64(), "a_x2Eb": pa.int64(), "s.t": inner})
    rows = [{"id": n, "a.b": n, "a_x2Eb": -n, "s.t": {"c.d": n}} for n in (1, 2)]
    receipt = store(tw, create(tw, schema), rows)

    assert comparable(read(receipt)) == comparable(receipt.to_polars().to_arrow()) == rows
    for test in (EqualTo("a.b", 1), EqualTo("a_x2Eb", -1), EqualTo("s.t.c.d", 1)):  # type: ignore
        assert read_with_pyiceberg.pinned(receipt).scan(test).to_arrow().to_pylist() == rows[:1]
    assert read_with_polars.pinned(receipt).filter(pl.col("a.b") == 1).collect().to_dicts() == rows[:1]
    assert read_with_spark.pinned(spark, receipt).where("`a.b` = 1").toArrow().to_pylist() == rows[:1]


def test_names_with_dots_inside_lists_and_maps(tw: Client) -> None:
    item, value = pa.struct({"a.b": pa.int64()}), {"a.b": 7}
    schema = pa.schema({"id": pa.int64(), "l": pa.list_(pa.list_(item)), "m": pa.map_(pa.string(), pa.list_(item))})
    rows = [{"id": 1, "l": [[value]], "m": [("k", [value])]}]
    receipt = store(tw, create(tw, schema), rows)

    assert read_with_pyiceberg.pinned(receipt).scan("id = 1").to_arrow().to_pylist() == rows


def test_two_partition_columns_of_one_decimal_type(tw: Client, read: Reader) -> None:
    cents = pa.decimal128(9, 2)
    rows = [{"id": 1, "a": Decimal("1.50"), "b": Decimal("2.50")}]
    table = create(tw, pa.schema({"id": pa.int64(), "a": cents, "b": cents}), partition_by=["a", "b"])

    assert comparable(read(store(tw, table, rows))) == rows


@known("K10: Iceberg's truncate wraps the filter's own literal")
def test_spark_finds_rows_above_nearly_the_lowest_integer(tw: Client, spark: SparkSession) -> None:
    receipt = store_a_file_each(tw, pa.schema({"n": "int32"}), [[5]], partition_by=["truncate(10, n)"])
    table = read_with_spark.pinned(spark, receipt)
    assert len(table.where("n > 0").collect()) == 1

    found = table.where(f"n > {-(2**31) + 1}").collect()

    with the_fault():
        assert found
    assert len(found) == 1


@known("K10: Spark's optimizer fails on a null among binary values")
def test_spark_finds_bytes_in_a_list_that_has_a_null(tw: Client, spark: SparkSession) -> None:
    table = read_with_spark.pinned(spark, store_a_file_each(tw, pa.schema({"b": "binary"}), [[b"\x01"]]))
    assert len(table.where("b in (x'01', x'01')").collect()) == 1

    try:
        found = table.where("b in (x'01', x'01', null)").collect()
    except Exception as failure:
        if "optimization failed" not in str(failure):
            raise
        found = []

    with the_fault():
        assert found
    assert len(found) == 1


@pytest.fixture(scope="module")
def after_removals(tw: Client) -> list[tuple[Receipt, list[int]]]:
    """A table after a delete, a replacement, a replacement without rows, and a delete of all that is left."""
    table = create(tw, pa.schema({"id": pa.int64(), "day": pa.int32()}), partition_by=["day"], tablets=2)
    store(tw, table, [{"id": n, "day": n % 3 or None} for n in range(9)])
    assert tw.delete(table, "id in (0, 1, 2)").rows == 3
    stages = [(readable_checkpoint(tw, table), [3, 4, 5, 6, 7, 8])]
    with tw.transaction(table, "job") as out:
        out.append([{"id": 10, "day": 1}])
        out.commit(replace="day = 1")
        stages.append((readable_checkpoint(tw, table), [3, 5, 6, 8, 10]))
        out.commit(replace="id < 6")
        stages.append((readable_checkpoint(tw, table), [6, 8, 10]))
    tw.delete(table, "id > 0")
    return [*stages, (readable_checkpoint(tw, table), [])]


def test_removed_rows_are_gone(after_removals: list[tuple[Receipt, list[int]]], read: Reader) -> None:
    for receipt, ids in after_removals:
        assert sorted(read(receipt)["id"].to_pylist()) == sorted(receipt.to_arrow()["id"].to_pylist()) == ids


def test_a_spark_stream_stops_at_a_removal_unless_told_to_skip_it(
    after_removals: list[tuple[Receipt, list[int]]], spark: SparkSession
) -> None:
    def follow(skip: bool) -> list[int]:
        source = spark.readStream.format("iceberg").option("streaming-skip-delete-snapshots", skip)
        sink = source.load(f"tidewater.{after_removals[0][0].table}").writeStream.format("memory")
        sink.queryName(f"removals_{skip}").trigger(once=True).start().awaitTermination()
        return sorted(row.id for row in spark.table(f"removals_{skip}").collect())

    with pytest.raises(StreamingQueryException, match="delete snapshot"):
        follow(False)
    assert follow(True) == [*range(9), 10]


def test_followers_of_snapshots_miss_no_replacement(
    after_removals: list[tuple[Receipt, list[int]]], spark: SparkSession
) -> None:
    (before, _), (after, _) = after_removals[:2]
    between = spark.read.option("start-snapshot-id", before.snapshot_id).option("end-snapshot-id", after.snapshot_id)

    assert [row.id for row in between.table(f"tidewater.{after.table}").collect()] == [10]
    with pytest.raises(LookupError, match="were replaced"):
        follow_with_pyiceberg.rows_since(read_with_pyiceberg.pinned(after), before.snapshot_id)
