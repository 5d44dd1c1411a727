"""A column of each type in docs/rows.md: values to send, and one form for them whichever reader gives them back."""

import base64
import random
import re
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Any

from history_check.record import Json

TEXTS = ["", "plain", 'a "quoted", \\ text', "two\nlines", "marée 潮 🌊", "x" * 300]
WIDER = {"int": "long", "float": "double", "decimal(9,2)": "decimal(18,2)", "decimal(18,2)": "decimal(38,2)"}
IDS_PER_COLUMN = 10  # room for the ids of nested fields


@dataclass
class Kind:
    """`type` takes the column's field id, and `draw` its present type, which may have been widened."""

    type: Callable[[int], str | Json]
    draw: Callable[[Any], object]
    plain: Callable[[Any], object] = lambda value: value


def _integer(type_name: str) -> int:
    bits = 32 if type_name == "int" else 64
    return random.getrandbits(bits) - (1 << (bits - 1))


def _real(type_name: str) -> float | str:
    if random.random() < 0.1:
        return random.choice(["NaN", "Infinity", "-Infinity"])
    return random.randint(-8000, 8000) / 8 if type_name == "float" else random.uniform(-1e9, 1e9)


def _decimal(type_name: str) -> str:
    digits = int(type_name.removeprefix("decimal(").partition(",")[0])
    return f"{random.choice(['', '-'])}{random.randrange(1, 10 ** (digits - 2))}.{random.randrange(100):02}"


def _base64_unlike_hexadecimal() -> str:
    """A node refuses a lone value that may be either."""
    while True:
        text = base64.b64encode(random.randbytes(random.randrange(20))).decode()
        if not re.fullmatch("(0[xX])?[0-9a-fA-F]+", text):
            return text


def _instant() -> datetime:
    return datetime(1970, 1, 1, tzinfo=UTC) + timedelta(microseconds=random.randint(-(2**51), 2**51))


def _some(draw: Callable[[], object]) -> list[object]:
    return [draw() if random.random() < 0.8 else None for _ in range(random.randrange(4))]


def _list_type(field_id: int) -> Json:
    return {"type": "list", "element-id": field_id + 1, "element": "int", "element-required": False}


def _map_type(field_id: int) -> Json:
    keys = {"key-id": field_id + 1, "key": "string"}
    return {"type": "map", **keys, "value-id": field_id + 2, "value": "long", "value-required": False}


def _struct_type(field_id: int) -> Json:
    return {
        "type": "struct",
        "fields": [
            {"id": field_id + 1, "name": "x", "required": True, "type": "long"},
            {"id": field_id + 2, "name": "y", "required": False, "type": "string"},
        ],
    }


def _sorted_pairs(value: Any) -> object:
    return sorted(dict(value).items())


KINDS = {
    "text": Kind(lambda _: "string", lambda _: random.choice(TEXTS)),
    "amount": Kind(lambda _: "int", _integer),
    "flag": Kind(lambda _: "boolean", lambda _: random.random() < 0.5),
    "real": Kind(lambda _: "float", _real, float),
    "money": Kind(lambda _: "decimal(9,2)", _decimal, lambda value: f"{Decimal(value):.2f}"),
    "day": Kind(lambda _: "date", lambda _: str(_instant().date()), str),
    "clock": Kind(
        lambda _: "timestamp",
        lambda _: _instant().replace(tzinfo=None).isoformat(),
        lambda value: datetime.fromisoformat(str(value)).isoformat(),
    ),
    "instant": Kind(
        lambda _: "timestamptz",
        lambda _: _instant().isoformat(),
        lambda value: datetime.fromisoformat(str(value)).isoformat(),
    ),
    "bytes": Kind(
        lambda _: "binary",
        lambda _: _base64_unlike_hexadecimal(),
        lambda value: base64.b64decode(value) if isinstance(value, str) else value,
    ),
    "key": Kind(lambda _: "uuid", lambda _: str(uuid.uuid4()), str),
    "list": Kind(_list_type, lambda _: _some(lambda: _integer("int"))),
    "map": Kind(_map_type, lambda _: dict(zip("abc", _some(lambda: _integer("long")), strict=False)), _sorted_pairs),
    "struct": Kind(_struct_type, lambda _: {"x": _integer("long"), "y": random.choice([None, *TEXTS])}, _sorted_pairs),
}


def new_column(fields: list[Json]) -> Json:
    """An optional column to follow `fields`. Its name begins with its kind."""
    kind = random.choice(list(KINDS))
    field_id = len(fields) * IDS_PER_COLUMN
    return {"id": field_id, "name": f"{kind}_{field_id}", "required": False, "type": KINDS[kind].type(field_id)}


def wider_type(column: Json) -> str | None:
    return None if column["required"] else WIDER.get(str(column["type"]).replace(" ", ""))


def draw_value(column: Json) -> object:
    return KINDS[column["name"].partition("_")[0]].draw(column["type"])


def with_bytes(row: Json) -> Json:
    """For the Python client, which takes text in a binary column as its UTF-8 and not as Base64."""
    return {name: plain_value(name, value) if name.startswith("bytes_") else value for name, value in row.items()}


def plain_value(name: str, value: object) -> object:
    kind = KINDS.get(name.partition("_")[0])
    return kind.plain(value) if kind else value
