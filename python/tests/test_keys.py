"""Tables with a primary key, through each way of writing and reading."""

import uuid
from collections.abc import Iterator
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from conftest import Cluster

import tidewater
from tidewater import ErrorCode, TidewaterError

NODES = 1
COLUMNS = "id long, n long"


@pytest.fixture
def tw(cluster: Cluster) -> Iterator[tidewater.Client]:
    with tidewater.connect() as client:
        yield client


def create(tw: tidewater.Client, columns: str = COLUMNS, **key: Any) -> str:
    key.setdefault("key", "id")
    return tw.create_table(f"keyed.t{uuid.uuid4().hex}", columns, **key).name


def rows(*pairs: tuple[int, int]) -> list[dict[str, int]]:
    return [{"id": key, "n": n} for key, n in pairs]


def send(tw: tidewater.Client, table: str, batch: Any) -> None:
    with tw.stream(table, "feed") as stream:
        stream.append(batch)


def held(scan: tidewater.Scan) -> list[tuple[int, int]]:
    return sorted((row["id"], row["n"]) for row in scan.to_arrow().to_pylist())


@pytest.mark.parametrize(("key", "stands"), [({}, 2), ({"version_column": "n"}, 9), ({"keep": "first"}, 5)])
def test_one_row_stands_in_the_table_and_in_one_like_it(tw: tidewater.Client, key: dict[str, Any], stands: int) -> None:
    model = create(tw, **key)
    twin = tw.create_table(f"{model}_twin", like=model)
    assert (twin.key, twin.version_column, twin.keep) == (["id"], key.get("version_column"), key.get("keep", "last"))

    for table in model, twin.name:
        send(tw, table, rows((1, 5), (1, 9)))
        earlier = tw.checkpoint(table)
        send(tw, table, rows((1, 2)))
        assert held(tw.scan(table)) == [(1, stands)]
        assert (tw.get(table, 1) or {})["n"] == stands
        assert (earlier.get(1) or {})["n"] == (5 if stands == 5 else 9)
        assert tw.get(table, 2) is None
        assert tw.table_stats(table).rows == 1


def test_what_cannot_hold_is_refused_by_name_and_stores_nothing(tw: tidewater.Client) -> None:
    table, first, plain = create(tw), create(tw, keep="first"), create(tw, key=None)
    before = tw.list_tables("keyed")
    with pytest.raises(TidewaterError, match="has one tablet"):
        create(tw, tablets=2)
    with pytest.raises(TypeError, match="need key="):
        create(tw, key=None, version_column="n")
    for other in first, plain:
        with pytest.raises(TidewaterError, match="already exists, with") as taken:
            tw.create_table(other, COLUMNS, key="id", if_not_exists=True)
        assert taken.value.code is ErrorCode.TABLE_EXISTS
        with tw.stream(other, "feed") as stream, pytest.raises(TidewaterError, match="cannot delete keys"):
            stream.delete_keys([1])
    assert tw.create_table(table, COLUMNS, key=["ID"], if_not_exists=True).keep_deletes == timedelta(days=7)
    assert tw.keep_deletes(table, timedelta(hours=1)).keep_deletes == timedelta(hours=1)
    assert tw.list_tables("keyed") == before

    with tw.stream(table, "feed") as stream:
        for bad in [{"id": 1}, {"n": 2}], pd.DataFrame({"id": [1, None]}), pa.table({"n": [1]}):
            with pytest.raises(TidewaterError, match=r"\bid\b"):
                stream.append(bad)
        with pytest.raises(TidewaterError, match=r"\bid\b"):
            stream.delete_keys([None])
    with tw.transaction(table, "nightly") as out, pytest.raises(TidewaterError, match="has a primary key"):
        out.append(rows((1, 1)))
        out.commit(replace="id = 1")
    with pytest.raises(TidewaterError, match="null"):
        tw.get(table, None)
    with pytest.raises(TidewaterError, match="has no primary key"):
        tw.get(plain, 1)
    assert [tw.scan(each).count() for each in (table, first, plain)] == [0, 0, 0]


def test_keys_are_deleted_in_every_form(tw: tidewater.Client) -> None:
    forms: list[Any] = [
        [0],
        [(1,)],
        [{"id": 2}],
        range(3, 4),
        pd.DataFrame({"id": [4]}),
        pd.DataFrame(index=pd.Index([5], name="id")),
        pd.Series([6]),
        pl.DataFrame({"id": [7]}),
        pl.Series([8]),
        pa.table({"id": [9], "_delete": [False]}),
        pa.array([10]),
        pa.chunked_array([[11]]),
        pd.Series([12]).to_numpy(),
        duckdb.sql("select 13 as id"),
        [],
    ]
    table = create(tw)
    with tw.stream(table, "feed") as stream:
        stream.append(rows(*((key, 0) for key in range(15))))
        for keys in forms:
            stream.delete_keys(keys)

    assert held(tw.scan(table)) == [(14, 0)]


def test_a_delete_under_a_version_column_has_a_version_and_keeps_older_rows_out(tw: tidewater.Client) -> None:
    table = create(tw, version_column="n")
    with tw.stream(table, "feed") as stream:
        stream.append(rows((1, 5), (2, 5)))
        with pytest.raises(TidewaterError, match="each of id, n"):
            stream.delete_keys([1])
        stream.delete_keys([(1, 6), (2, 4)], cursor="done")
        tw.checkpoint(table)
        stream.append(rows((1, 5)))

    assert held(tw.scan(table)) == [(2, 5)]


def test_get_finds_a_key_of_every_type(tw: tidewater.Client) -> None:
    row = {
        "text": 'it\'s "quoted"',
        "bytes": b"\x00\xff\x10",
        "flag": True,
        "price": Decimal("1E+2"),
        "day": date(2027, 1, 10),
        "local": datetime(2027, 1, 10, 12),
        "at": datetime(2027, 1, 10, 12, 0, 0, 1, UTC),
        "uid": uuid.uuid4(),
        "big": -(2**63),
    }
    types = ["string", "binary", "boolean", "decimal(9,2)", "date", "timestamp", "timestamptz", "uuid", "long"]
    table = create(tw, ", ".join(map(" ".join, zip(row, types, strict=True))), key=list(row))
    send(tw, table, [row])

    assert tw.get(table, *row.values()) == row | {"_delete": None}
    with tw.stream(table, "feed") as stream:
        stream.delete_keys([tuple(row.values())])
    assert tw.get(table, *row.values()) is None


def test_a_large_commit_keeps_the_order_of_its_rows(tw: tidewater.Client) -> None:
    table, keys = create(tw), pa.array(range(400_000))
    with tw.transaction(table, "nightly") as out:
        for n in range(6):
            out.append(pa.table({"id": keys, "n": pa.repeat(n, len(keys))}))
        out.delete_keys(pa.table({"id": keys[2:]}))
        out.append(rows((1, 100), (2, 100)))
        out.commit("monday")

    assert held(tw.scan(table)) == [(0, 5), (1, 100), (2, 100)]


@pytest.mark.parametrize("files", ["store", "node", "off"])
def test_no_way_of_reading_files_shows_a_hidden_row(tw: tidewater.Client, files: Any) -> None:
    table, count = create(tw), 600_000
    ids = pl.int_range(count, eager=True).shuffle(1)
    send(tw, table, pl.DataFrame({"id": ids, "n": ids}))
    first = tw.checkpoint(table)
    with tw.stream(table, "feed") as stream:
        stream.append(rows(*((key, -1) for key in range(0, 1000, 2))))
        stream.delete_keys(range(1, 1000, 2))
    expected = (count - 500, sum(range(1000, count)) - 500)

    with tidewater.connect(files=files) as reader:
        receipt = reader.checkpoint(table)
        for scan in receipt.scan(), reader.scan(table), receipt.scan(["n"]), receipt.scan(where="n >= -1"):
            frames = [scan.to_polars(), pl.from_pandas(scan.to_pandas()), pl.DataFrame(scan), scan.to_duckdb().pl()]
            assert [(len(frame), frame["n"].sum()) for frame in frames] == [expected] * 4
            assert scan.count() == expected[0]
        assert receipt.to_duckdb().aggregate("count(*)").fetchall() == [expected[:1]]
        changes = receipt.scan(since=first.position, changes=True).to_duckdb()
        assert changes.aggregate("count(*), count(_delete)").fetchall() == [(1000, 500)]


def test_a_job_mirrors_a_keyed_input_in_keyed_outputs(tw: tidewater.Client) -> None:
    source, mirror, big = create(tw), create(tw), create(tw)

    def run() -> None:
        with tw.job(f"{source}_mirror", [source]) as job:
            changes = job.new_rows(source, changes=True).to_polars()
            job.append(mirror, changes)
            job.delete_keys(big, changes["id"])
            job.append_parts(big, [tw.stage(big, changes.filter(pl.col("n") >= 10))])

    with pytest.raises(TidewaterError, match="Ask for changes"), tw.job(f"{source}_mirror", [source]) as job:
        job.new_rows(source).to_arrow()
    send(tw, source, rows((1, 10), (2, 20), (3, 30), (4, 4)))
    run()
    send(tw, source, [*rows((1, 1), (4, 40), (4, 41)), {"id": 2, "_delete": True}])
    run()
    run()

    assert held(tw.scan(mirror)) == held(tw.scan(source)) == [(1, 1), (3, 30), (4, 41)]
    assert held(tw.scan(big)) == [(3, 30), (4, 41)]
