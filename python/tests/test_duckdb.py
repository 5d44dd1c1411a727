"""A relation from `to_duckdb` answers as a table of DuckDB's own does."""

from math import inf, nan

import duckdb
import pyarrow as pa
import pytest
from conftest import Cluster
from every_type import ROWS, SCHEMA

import tidewater
from tidewater import Client, Receipt

NODES = 1
NUMBERS = [1.5, nan, -0.0, 0.0, inf, None]


@pytest.fixture(scope="module")
def receipt(cluster: Cluster) -> Receipt:
    columns = {"id": pa.int64(), "d": pa.float64(), 'a "float"': pa.float32(), "s": pa.struct({"x": pa.float64()})}
    client = tidewater.connect()
    table = client.create_table("duck.numbers", columns).name
    with client.stream(table, "job") as stream:
        stream.append([{"id": at, "d": x, 'a "float"': x, "s": {"x": x}} for at, x in enumerate(NUMBERS)])
    return client.checkpoint(table)


@pytest.mark.parametrize("column", ["d", '"a ""float"""', "s.x"])
@pytest.mark.parametrize(
    ("query", "ids"),
    [
        ("where {0} > 1", [0, 1, 4]),
        ("where {0} in (0, 1.5)", [0, 2, 3]),
        ("where {0} = 'nan'", [1]),
        ("where {0} < 'nan'", [0, 2, 3, 4]),
        ("join (values (0::double), ('nan')) wanted(v) on {0} = v", [1, 2, 3]),
        ("order by {0} desc limit 1", [1]),
    ],
)
def test_filters_keep_nan_and_negative_zero(receipt: Receipt, column: str, query: str, ids: list[int]) -> None:
    found = receipt.to_duckdb().query("rows", f"select id from rows {query.format(column)}").fetchall()

    assert sorted(number for (number,) in found) == ids


def test_a_relation_can_be_read_again_and_joined_with_the_connections_tables(receipt: Receipt) -> None:
    with duckdb.connect() as db:
        db.execute("create table wanted as select 1 as id")
        receipt.to_duckdb(db).create_view("rows")

        for _ in range(2):
            assert db.sql("select count(*) from rows a, rows b, wanted where a.id = wanted.id").fetchall() == [(6,)]


def test_every_type_comes_as_it_does_from_arrow(tw: Client) -> None:
    table = tw.create_table("duck.types", SCHEMA).name
    with tw.stream(table, "job") as stream:
        stream.append(ROWS)

    assert tw.scan(table).to_duckdb().to_arrow_table() == duckdb.from_arrow(tw.scan(table).to_arrow()).to_arrow_table()
