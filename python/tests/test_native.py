"""A few dicts go to a node in its own encoding, and are stored just as if the node had converted them."""

from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from random import Random
from types import MappingProxyType
from typing import Any
from uuid import UUID, uuid4
from zoneinfo import ZoneInfo

import pyarrow as pa
import pytest

from tidewater import Client
from tidewater._values._native import Encoder

NODES = 1
VALUES: list[tuple[pa.DataType, list[Any]]] = [
    (pa.bool_(), [True, False]),
    (pa.int32(), [0, -(2**31), 2**31 - 1]),
    (pa.int64(), [1, -(2**63), 2**63 - 1]),
    (pa.float32(), [0.1, -0.0, 3, 1e-50, 3.4028234663852886e38, float("nan"), float("-inf")]),
    (pa.float64(), [0.1, -0.0, 2**53 - 1, 5e-324, float("nan"), float("inf")]),
    (pa.decimal128(18, 2), [Decimal("0.00"), Decimal("-0.01"), Decimal("9" * 16 + ".99")]),
    (pa.decimal128(38, 10), [Decimal("-" + "9" * 28 + "." + "9" * 10), Decimal("1.0000000000")]),
    (pa.date32(), [date.min, date(1969, 12, 31), date.max]),
    (pa.timestamp("us"), [datetime(2, 1, 1), datetime(1969, 12, 31, 23, 59, 59, 999999)]),
    (
        pa.timestamp("us", "UTC"),
        [
            datetime(2027, 1, 5, tzinfo=UTC),
            datetime(9998, 1, 5, microsecond=1, tzinfo=timezone(timedelta(hours=-9))),
            datetime(2027, 10, 31, 2, 30, fold=1, tzinfo=ZoneInfo("Europe/Oslo")),
        ],
    ),
    (pa.string(), ["", "é\0😀", "x" * 200]),
    (pa.binary(), [b"", b"\xff\0" * 100]),
    (pa.uuid(), [UUID(int=1), UUID(int=2**127)]),
]


def draw_field(random: Random, name: str, depth: int) -> pa.Field:
    kind = random.choice(["leaf", "leaf", "list", "map", "struct"] if depth else ["leaf"])
    if kind == "struct":
        arrow = pa.struct([draw_field(random, f"f{at}", depth - 1) for at in range(random.randint(1, 3))])
    elif kind == "list":
        arrow = pa.list_(draw_field(random, "element", depth - 1))
    elif kind == "map":
        arrow = pa.map_(random.choice([pa.string(), pa.int64()]), draw_field(random, "value", depth - 1))
    else:
        arrow = random.choice(VALUES)[0]
    return pa.field(name, arrow, nullable=random.random() < 0.7)


def draw_named(random: Random, fields: Any) -> dict[str, Any]:
    return {field.name: draw(random, field) for field in fields if not field.nullable or random.random() < 0.8}


def draw(random: Random, field: pa.Field) -> Any:
    arrow = field.type
    if field.nullable and random.random() < 0.2:
        return None
    if pa.types.is_struct(arrow):
        return draw_named(random, arrow)
    if pa.types.is_map(arrow):
        return {draw(random, arrow.key_field): draw(random, arrow.item_field) for _ in range(random.randrange(3))}
    if pa.types.is_list(arrow):
        return [draw(random, arrow.value_field) for _ in range(random.randrange(4))]
    return random.choice(next(values for each, values in VALUES if each == arrow))


@pytest.mark.parametrize("seed", range(10))
def test_drawn_rows_are_stored_as_a_node_converts_them(tw: Client, seed: int) -> None:
    random = Random(seed)
    schema = pa.schema([draw_field(random, f"c{at}", 3) for at in range(20)])
    batches = [[draw_named(random, schema) for _ in range(count)] for count in (1, 1, 2, 8, 9, 130)]
    encoded, converted = (tw.create_table(f"native.t{uuid4().hex}", schema).name for _ in range(2))

    with tw.stream(encoded, "job") as direct, tw.stream(converted, "job") as by_a_node:
        for rows in batches:
            assert Encoder(direct.schema).encode(rows) is not None
            direct.append(rows)
            by_a_node.append([MappingProxyType(row) for row in rows])

    assert repr(tw.scan(encoded).to_arrow().to_pylist()) == repr(tw.scan(converted).to_arrow().to_pylist())


@pytest.mark.parametrize(
    ("field", "value"),
    [
        (pa.field("v", pa.int32()), 2**31),
        (pa.field("v", pa.int64()), True),
        (pa.field("v", pa.int64(), nullable=False), None),
        (pa.field("v", pa.float32()), 1e39),
        (pa.field("v", pa.float64()), 2**53 + 1),
        (pa.field("v", pa.string()), "\ud800"),
        (pa.field("v", pa.string()), "x" * (2 << 20)),
        (pa.field("v", pa.date32()), datetime(2027, 1, 5, 12)),
        (pa.field("v", pa.decimal128(4, 2)), Decimal("0.125")),
        (pa.field("v", pa.struct([pa.field("n", pa.int64(), nullable=False)])), {}),
        (pa.field("v", pa.struct({"n": pa.int64()})), {"other": 1}),
        (pa.field("v", pa.map_(pa.string(), pa.int64())), {None: 1}),
        (pa.field("v", pa.map_(pa.float32(), pa.int64())), {0.1: 1, 0.10000000001: 2}),
        (pa.field("V", pa.int64()), 1),
    ],
    ids=lambda each: type(each).__name__,
)
def test_anything_else_is_left_to_a_node(field: pa.Field, value: Any) -> None:
    assert Encoder(pa.schema([field])).encode([{"v": value}]) is None
