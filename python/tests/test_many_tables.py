"""Seeing and managing tables, one at a time and by namespace."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pyarrow as pa
import pytest

import tidewater
from tidewater import TidewaterError

NODES = 1


@pytest.fixture
def namespace() -> str:
    return f"n{uuid.uuid4().hex}"


def write(tw: tidewater.Client, table: str, rows: int) -> None:
    with tw.stream(table, uuid.uuid4().hex) as stream:
        stream.append(pa.table({"id": range(rows)}))


def test_stats_follow_rows_into_the_base_table(tw: tidewater.Client, namespace: str) -> None:
    table = tw.create_table(f"{namespace}.t", {"id": "int64"}, tablets=2).name
    empty = tw.table_stats(table)
    assert (empty.rows, empty.bytes, empty.files, empty.activity.last_write) == (0, 0, 0, None)

    write(tw, table, 100)
    tw.checkpoint(table)
    assert tw.table_stats(table).activity.behind == timedelta(0)
    write(tw, table, 7)

    stats = tw.table_stats(table)
    assert (stats.rows, stats.files, stats.activity.pending_rows) == (107, 1, 7)
    assert stats.bytes > 100
    assert stats.activity.last_write is not None


def test_top_names_a_namespace_and_its_tables(tw: tidewater.Client, namespace: str) -> None:
    for name, rows in [("a", 3), ("b", 4)]:
        write(tw, tw.create_table(f"{namespace}.{name}", {"id": "int64"}).name, rows)

    while (top := tw.top(namespace)).unanswered:
        pass

    assert {each.name for each in top.tables.stalest} == {f"{namespace}.a", f"{namespace}.b"}
    assert [(each.name, each.pending_rows) for each in top.namespaces.stalest] == [(namespace, 7)]
    with pytest.raises(TidewaterError, match="is not a namespace"):
        tw.top("web.clicks")


def test_rival_creations_all_get_one_table(tw: tidewater.Client, namespace: str) -> None:
    with ThreadPoolExecutor(8) as pool:
        made = pool.map(lambda i: tw.create_table(f"{namespace}.t", {f"c{i}": "int64"}, if_not_exists=True), range(8))
        assert {table.id for table in made} == {tw.describe_table(f"{namespace}.t").id}
    with pytest.raises(TidewaterError, match="already exists"):
        tw.create_table(f"{namespace}.t", {"id": "int64"})


def test_a_namespace_is_checkpointed_whole(tw: tidewater.Client, namespace: str) -> None:
    with pytest.raises(TidewaterError, match="has no tables"):
        tw.checkpoint_namespace(namespace)
    for table, rows in [(f"{namespace}.b", 2), (f"{namespace}.a", 1), (f"{namespace}x.c", 3)]:
        write(tw, tw.create_table(table, {"id": "int64"}, tablets=rows).name, rows)

    assert [receipt.scan().count() for receipt in tw.checkpoint_namespace(namespace)] == [1, 2]
    assert tw.scan(f"{namespace}x.c", base_only=True).count() == 0


def test_a_writer_that_waits_for_a_limit_goes_on_when_it_is_lifted(tw: tidewater.Client, namespace: str) -> None:
    table = tw.create_table(f"{namespace}.t", {"id": "int64"}).name
    with pytest.raises(TidewaterError, match="at least 1"):
        tw.limit_namespace(namespace, rows_per_second=0)
    assert tw.limit_namespace(namespace, rows_per_second=1) == tw.describe_namespace(namespace)
    write(tw, table, 10_000)

    with tw.stream(table, "held") as stream:
        stream.append(pa.table({"id": range(5)}))
        assert [tw.table_stats(table).rows for _ in range(5)] == [10_000] * 5
        assert tw.limit_namespace(namespace).rows_per_second is None
    assert tw.table_stats(table).rows == 10_005


def test_a_table_is_made_like_another_as_that_is_now(tw: tidewater.Client, namespace: str) -> None:
    columns = {"old": "string", "id": "int64"}
    model = tw.create_table(f"{namespace}.model", columns, tablets=2, partition_by="bucket(2, id)").name
    write(tw, model, 3)
    tw.drop_column(model, "old")
    tw.rename_column(model, "id", "key")

    twin = tw.create_table(f"{namespace}.twin", like=model)

    assert (twin.schema.names, twin.tablets, twin.partition_by) == (["key"], 2, ["bucket(2, key)"])
    with tw.stream(twin.name, "s") as stream:
        stream.append([{"key": 7}])
    assert tw.checkpoint(twin.name).scan().to_arrow().to_pylist() == [{"key": 7}]
    assert tw.create_table(f"{namespace}.flat", like=model, partition_by=[]).partition_by == []
