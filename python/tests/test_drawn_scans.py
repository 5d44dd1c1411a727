"""Draws tables, changes and queries. A client that decodes files must give what plain Python, and a node, say."""

import operator
import os
from collections.abc import Iterator
from datetime import date, datetime
from decimal import Decimal
from math import inf, nan
from random import Random
from typing import Any
from uuid import UUID
from zoneinfo import ZoneInfo

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import Cluster

from tidewater import Client

NODES = 1
UTC = ZoneInfo("UTC")
VALUES: dict[Any, list[Any]] = {
    pa.bool_(): [False, True],
    pa.int32(): [-(2**31), 0, 7],
    pa.int64(): [-(2**63), 7, 2**40],
    pa.float32(): [-inf, -0.0, 0.0, 1.5, nan],
    pa.float64(): [-2.5, -0.0, 0.0, 1.5, inf, nan],
    pa.decimal128(4, 2): [Decimal("-99.99"), Decimal("0.00"), Decimal("1.28")],
    pa.decimal128(18, 2): [Decimal("-9999999999999999.99"), Decimal("1.28")],
    pa.decimal128(30, 2): [Decimal("-9999999999999999999999.99"), Decimal("-1.28"), Decimal("5.00")],
    pa.date32(): [date.min, date(1970, 1, 1), date.max],
    pa.timestamp("us"): [datetime.min, datetime(1969, 12, 31, 23, 59, 59, 999999)],
    pa.timestamp("us", "UTC"): [datetime(1970, 1, 1, tzinfo=UTC), datetime(2999, 1, 1, tzinfo=UTC)],
    pa.string(): ["", "a", "é" * 40, "é" * 41],
    pa.binary(): [b"", b"\x00", b"\xff"],
    "uuid": [UUID(int=1), UUID(int=2**128 - 5)],
}
WIDER = {
    "int32": pa.int64(),
    "float": pa.float64(),
    "decimal128(4, 2)": pa.decimal128(18, 2),
    "decimal128(18, 2)": pa.decimal128(30, 2),
}
COMPARISONS = {"=": operator.eq, "!=": operator.ne, "<": operator.lt, ">=": operator.ge}


def values_of(kind: pa.DataType) -> list[Any]:
    return VALUES["uuid" if kind == pa.uuid() else kind]


class Draw(Random):
    def type(self, depth: int) -> pa.DataType:
        match self.randrange(4) if depth else 0:
            case 1:
                return pa.list_(self.field(self.type(depth - 1)))
            case 2:
                return pa.map_(pa.string(), self.field(self.type(depth - 1)))
            case 3:
                return pa.struct([self.field(self.type(depth - 1)) for _ in range(2)])
        return self.field(self.choice(list(VALUES))).type

    def name(self) -> str:
        return f"c{self.getrandbits(32)}"

    def field(self, kind: Any) -> pa.Field:
        return pa.field(self.name(), pa.uuid() if isinstance(kind, str) else kind, nullable=self.random() < 0.7)

    def value(self, field: pa.Field) -> Any:
        kind = field.type
        if field.nullable and self.random() < 0.2:
            return None
        if pa.types.is_struct(kind):
            return {inner.name: self.value(inner) for inner in kind}
        if pa.types.is_map(kind):
            return [(f"k{key}", self.value(kind.item_field)) for key in range(self.randrange(3))]
        if pa.types.is_list(kind):
            return [self.value(kind.value_field) for _ in range(self.randrange(3))]
        return self.choice(values_of(kind))

    def change(self, tw: Client, table: str) -> None:
        paths = dict(paths_in(pa.struct(tw.describe_table(table).schema)))
        narrow = [path for path, kind in paths.items() if str(kind) in WIDER]
        if narrow and self.random() < 0.5:
            path = self.choice(narrow)
            tw.widen_column(table, path[:-1], WIDER[str(paths[path])])
        else:
            parent = self.choice([path for path, kind in paths.items() if pa.types.is_struct(kind)])
            tw.add_column(table, parent + self.name(), self.type(2))


def paths_in(kind: pa.DataType, path: str = "") -> Iterator[tuple[str, pa.DataType]]:
    yield path, kind
    for field in [kind.item_field] if pa.types.is_map(kind) else map(kind.field, range(kind.num_fields)):
        yield from paths_in(field.type, f"{path}{field.name}.")


def padded(value: Any, kind: pa.DataType) -> Any:
    """With the fields that were added since it was written."""
    if value is None or not kind.num_fields:
        return value
    if pa.types.is_struct(kind):
        return {field.name: padded(value.get(field.name), field.type) for field in kind}
    if pa.types.is_map(kind):
        return [(key, padded(item, kind.item_type)) for key, item in value]
    return [padded(item, kind.value_type) for item in value]


def rank(value: Any) -> tuple[bool, Any]:
    """NaN equals itself, and lies above every number."""
    return (True, 0) if value != value else (False, value)


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", "4"))))
def test_a_scan_gives_what_its_rows_say(cluster: Cluster, tw: Client, of_rows: Client, seed: int) -> None:
    draw = Draw(seed)
    fields = [pa.field("id", pa.int64()), *map(draw.field, [*VALUES, *(draw.type(3) for _ in range(4))])]
    table = tw.create_table(f"drawn.t{seed}", pa.schema(fields)).name
    rows: list[dict[str, Any]] = []
    positions: list[tuple[str | None, int]] = [(None, 0)]
    for _ in range(6):
        schema = tw.describe_table(table).schema
        ids = range(len(rows), len(rows) + draw.choice([1, 2, 3, 40]))
        rows += [{field.name: draw.value(field) for field in schema} | {"id": id} for id in ids]
        with tw.stream(table, "job") as stream:
            stream.append(rows[ids.start :])
        receipt, for_nodes = tw.checkpoint(table), of_rows.checkpoint(table)

        # A client that cannot decode a file turns to the node, which would hide its fault.
        decoded, whole = cluster.rows_that_were("decoded"), receipt.to_arrow()
        assert cluster.rows_that_were("decoded") == decoded
        whole.validate(full=True)
        pq.write_table(whole, pa.BufferOutputStream())
        assert receipt.to_polars().height == len(receipt.to_pandas()) == len(rows)
        in_duckdb = [each.order("id") for each in (receipt.to_duckdb(), duckdb.from_arrow(whole))]
        assert in_duckdb[0].types == in_duckdb[1].types
        assert operator.eq(*(each.project("columns(*)::text").fetchall() for each in in_duckdb))

        for _ in range(8):
            columns = ["id", *draw.sample(schema.names[1:], draw.randrange(len(schema)))]
            field = draw.choice([each for each in schema if not each.type.num_fields and each.type != pa.binary()])
            sign, literal = draw.choice(list(COMPARISONS)), draw.choice(values_of(field.type))
            where = draw.choice([None, f"{field.name} {sign} '{literal}'"])
            since, known = draw.choice(positions)

            found = receipt.scan(columns, where=where, since=since).to_arrow()

            by_node = for_nodes.scan(columns, where=where, since=since).to_arrow()
            assert found.schema.equals(by_node.schema, check_metadata=True)
            assert repr(found.to_pylist()) == repr(by_node.to_pylist())
            expected = [
                padded(row, pa.struct(map(schema.field, columns)))
                for row in rows[known:]
                if not where
                or (row.get(field.name) is not None and COMPARISONS[sign](rank(row[field.name]), rank(literal)))
            ]
            assert repr(sorted(found.to_pylist(), key=operator.itemgetter("id"))) == repr(expected)
            by_duckdb = receipt.scan(columns=None, since=since).to_duckdb().filter(where or "true")
            assert sorted(by_duckdb.project("id").fetchall()) == [(row["id"],) for row in expected]
        positions.append((receipt.position, len(rows)))
        for _ in range(draw.choice([0, 4])):
            draw.change(tw, table)


def test_names_with_dots_are_found_though_files_spell_them_otherwise(tw: Client) -> None:
    rows = pa.table({"a.b": [1], "a_x2Eb": [2], "s": [{"b": 3, "c.d": 4}]})
    with tw.stream(tw.create_table("drawn.dots", rows).name, "job") as stream:
        stream.append(rows)
    receipt = tw.checkpoint("drawn.dots")

    assert receipt.to_arrow() == receipt.to_duckdb().to_arrow_table() == rows
