"""Faults of PyIceberg and Polars on legal tables."""

import math
import struct
import subprocess
import sys
from collections.abc import Callable, Iterator
from dataclasses import replace
from datetime import date
from decimal import Decimal
from pathlib import Path
from typing import Any

import polars as pl
import pyarrow as pa
import pytest
import read_with_polars
import read_with_pyiceberg
import tidewater
from pyiceberg.expressions import EqualTo, In
from pyiceberg.table.snapshots import Operation, Snapshot
from receipts import readable_checkpoint
from tidewater import Client, Receipt

from conftest import running
from harness import Cluster, DevCluster
from known import known, the_fault


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from running(DevCluster(tmp_path_factory.mktemp("cluster")))


@pytest.fixture
def tw(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Iterator[Client]:
    for name, value in cluster.env.items():
        monkeypatch.setenv(name, value)
    with tidewater.connect() as client:
        yield client


def store(tw: Client, table: str, rows: list[dict[str, Any]], columns: dict[str, Any] | None = None) -> Receipt:
    if columns:
        tw.create_table(table, pa.schema(columns))
    with tw.stream(table, "job") as stream:
        stream.append(rows)
    receipt = readable_checkpoint(tw, table)
    # Maintenance may have joined the older files to the new one by now, which mends some of these faults.
    appends = [each for each in read_with_pyiceberg.pinned(receipt).snapshots() if is_append(each)]
    return replace(receipt, snapshot_id=appends[-1].snapshot_id)


def is_append(snapshot: Snapshot) -> bool:
    return snapshot.summary is not None and snapshot.summary.operation == Operation.APPEND


def in_polars(receipt: Receipt, test: pl.Expr) -> int:
    return read_with_polars.pinned(receipt).filter(test).collect().height


def in_pyiceberg(receipt: Receipt, test: Any) -> int:
    return read_with_pyiceberg.pinned(receipt).scan(test, snapshot_id=receipt.snapshot_id).to_arrow().num_rows


def unless_it_raises(kind: type[BaseException], count: Callable[[], int]) -> int | BaseException:
    try:
        return count()
    except kind as failure:
        return failure


@known("N65: Polars panics on the statistics of a date in a struct")
def test_polars_filters_on_a_date_in_a_struct(tw: Client) -> None:
    day = date(2030, 1, 1)
    receipt = store(tw, "known.dated", [{"s": {"day": day}}], {"s": pa.struct({"day": pa.date32()})})
    test = pl.col("s").struct.field("day") == day

    with the_fault():
        assert unless_it_raises(pl.exceptions.PanicException, lambda: in_polars(receipt, test)) == 1


@known("K10: Polars misreads a negative bound, and reads an absent one as 0")
def test_polars_finds_a_negative_decimal_by_a_typed_literal(tw: Client) -> None:
    receipt = store(tw, "known.typed", [{"d": Decimal("-1.50")}], {"d": pa.decimal128(9, 2)})

    with the_fault():
        assert in_polars(receipt, pl.col("d") < pl.lit(Decimal("-1.00"), dtype=pl.Decimal(9, 2))) == 1


@known("K10: PyIceberg takes infinity to be above every float")
def test_pyiceberg_finds_an_infinite_float(tw: Client) -> None:
    receipt = store(tw, "known.infinite", [{"x": math.inf}], {"x": pa.float32()})

    with the_fault():
        assert in_pyiceberg(receipt, EqualTo("x", math.inf)) == 1  # type: ignore


@known("K10: pyarrow tells -0.0 from 0.0 in a set, though not in a comparison")
def test_pyiceberg_finds_either_zero_in_a_set(tw: Client) -> None:
    receipt = store(tw, "known.zeros", [{"x": -2.25}, {"x": 0.0}, {"x": -0.0}], {"x": pa.float64()})

    with the_fault():
        assert in_pyiceberg(receipt, In("x", [-2.25, -0.0])) == 3  # type: ignore


@known("K10: PyIceberg drops the nulls of a list of structs")
def test_pyiceberg_reads_a_null_list_of_structs(tw: Client) -> None:
    receipt = store(tw, "known.listed", [{"l": None}], {"l": pa.list_(pa.struct({"a": pa.int64()}))})

    with the_fault():
        assert read_with_pyiceberg.pinned(receipt).scan().to_arrow().to_pylist() == [{"l": None}]


@known("K10: PyIceberg takes a null to be outside every list of values")
def test_pyiceberg_leaves_nulls_out_of_not_in(tw: Client) -> None:
    receipt = store(tw, "known.outside", [{"k": 2}, {"k": None}], {"k": pa.int32()})

    with the_fault():
        assert in_pyiceberg(receipt, "k not in (1, 5)") == 1


@known("K10: PyIceberg cuts the prefix of not like to the partition's width")
def test_pyiceberg_finds_other_text_in_a_truncated_partition(tw: Client) -> None:
    tw.create_table("known.cut", {"code": "string"}, partition_by=["truncate(1, code)"])
    receipt = store(tw, "known.cut", [{"code": "test-1"}, {"code": "tokyo"}])

    with the_fault():
        assert in_pyiceberg(receipt, "code not like 'test%'") == 1


@known("K10: PyIceberg cannot make nulls of a struct with a required field, inside a list")
def test_pyiceberg_reads_rows_older_than_a_struct_inside_a_list(tw: Client) -> None:
    store(tw, "known.inner", [{"l": [{"a": 1}]}], {"l": pa.list_(pa.struct({"a": pa.int64()}))})
    tw.add_column("known.inner", "l.s", pa.struct([pa.field("r", pa.int64(), nullable=False)]))
    table = read_with_pyiceberg.pinned(readable_checkpoint(tw, "known.inner"))

    with the_fault():
        assert unless_it_raises(pa.ArrowInvalid, lambda: table.scan().to_arrow().num_rows) == 1


@known("K10: PyIceberg decodes an older snapshot's bounds as the column's present type")
def test_pyiceberg_filters_a_snapshot_from_before_a_column_was_widened(tw: Client) -> None:
    before = store(tw, "known.widened", [{"n": 5}], {"n": pa.int32()})
    tw.widen_column("known.widened", "n", "long")
    scan = read_with_pyiceberg.pinned(readable_checkpoint(tw, "known.widened")).scan(
        "n = 5", snapshot_id=before.snapshot_id
    )

    with the_fault():
        assert unless_it_raises(struct.error, lambda: scan.to_arrow().num_rows) == 1


@known("N65: Polars refuses a partition column whose decimal type has changed")
def test_polars_filters_on_a_widened_decimal_partition(tw: Client) -> None:
    tw.create_table("known.parted", {"d": pa.decimal128(5, 2)}, partition_by=["d"])
    tw.widen_column("known.parted", "d", "decimal(9,2)")
    receipt = store(tw, "known.parted", [{"d": Decimal("1.50")}])

    with the_fault():
        assert unless_it_raises(pl.exceptions.ComputeError, lambda: in_polars(receipt, pl.col("d").is_not_null())) == 1


CONTAINERS = {"list": (pa.list_(pa.int64()), [1]), "map": (pa.map_(pa.string(), pa.int64()), {"a": 1})}


@known("N65: Polars looks for a struct's new list or map in older files, which are never written again for one")
@pytest.mark.parametrize("name", CONTAINERS)
def test_polars_filters_on_a_list_or_map_added_to_a_struct(tw: Client, name: str) -> None:
    table, (kind, value) = f"known.gained_{name}", CONTAINERS[name]
    store(tw, table, [{"s": {"a": 1}}], {"s": pa.struct({"a": pa.int64()})})
    tw.add_column(table, "s.b", kind)
    receipt = store(tw, table, [{"s": {"b": value}}])
    test = pl.col("s").struct.field("b").is_not_null()

    with the_fault():
        assert unless_it_raises(pl.exceptions.StructFieldNotFoundError, lambda: in_polars(receipt, test)) == 1


@known("K10: PyIceberg cannot project a list or map for a filter")
@pytest.mark.parametrize("name", CONTAINERS)
def test_pyiceberg_tests_a_list_or_map_for_null(tw: Client, name: str) -> None:
    kind, value = CONTAINERS[name]
    receipt = store(tw, f"known.null_{name}", [{"c": value}, {"c": None}], {"c": kind})

    with the_fault():
        assert unless_it_raises(ValueError, lambda: in_pyiceberg(receipt, "c is null")) == 1


@known("K10: PyIceberg gives a filter's literal the type that an older file has")
def test_pyiceberg_compares_older_files_with_a_decimal_that_needs_the_new_digits(tw: Client) -> None:
    before = store(tw, "known.digits", [{"d": Decimal("1.50")}], {"d": pa.decimal128(5, 2)})
    tw.widen_column("known.digits", "d", "decimal(9,2)")
    # That snapshot has the older file, however soon maintenance writes it again.
    receipt = replace(readable_checkpoint(tw, "known.digits"), snapshot_id=before.snapshot_id)

    with the_fault():
        assert unless_it_raises(pa.ArrowInvalid, lambda: in_pyiceberg(receipt, "d < 1234567.50")) == 1


FILTER_IN_BATCHES = """
import resource, sys
from pyiceberg.catalog.rest import RestCatalog
from catalog_settings import pyiceberg_settings

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
scan = RestCatalog("tw", **pyiceberg_settings()).load_table(sys.argv[1]).scan("id = 1")
print(scan.to_arrow().num_rows, flush=True)
print(scan.to_arrow_batch_reader().read_all().num_rows)
"""


@known("N635: pyarrow aborts the process when it casts the keys of a filtered map")
def test_pyiceberg_reads_a_filtered_map_of_structs_in_batches(tw: Client) -> None:
    kind = pa.map_(pa.string(), pa.struct({"a": pa.int64()}))
    rows = [{"id": n % 2, "m": {"k": {"a": n}}} for n in range(6)]
    receipt = store(tw, "known.mapped", rows, {"id": pa.int64(), "m": kind})

    command = [sys.executable, "-c", FILTER_IN_BATCHES, receipt.pinned_name]
    counts = subprocess.run(command, cwd=Path(read_with_pyiceberg.__file__).parent, capture_output=True, check=False)

    assert counts.stdout.startswith(b"3\n")
    assert counts.returncode == 0 or b"keys array should have no nulls" in counts.stderr
    with the_fault():
        assert counts.stdout == b"3\n3\n"
