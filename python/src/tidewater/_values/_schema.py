"""Schemas between Arrow and the Iceberg JSON that nodes speak."""

import contextlib
import copy
import itertools
import re
from collections.abc import Iterable, Iterator
from typing import Any

import pyarrow as pa

from .._errors import ErrorCode, TidewaterError
from .._net._protocol import Message
from .._unbroken import mapped

_PRIMITIVES = {
    "boolean": pa.bool_(),
    "int": pa.int32(),
    "long": pa.int64(),
    "float": pa.float32(),
    "double": pa.float64(),
    "date": pa.date32(),
    "timestamp": pa.timestamp("us"),
    "timestamptz": pa.timestamp("us", "UTC"),
    "string": pa.string(),
    "binary": pa.binary(),
    "uuid": pa.uuid(),
}

_NAMES = {
    **{arrow: name for name, arrow in _PRIMITIVES.items() if name != "uuid"},
    **dict.fromkeys([pa.int8(), pa.int16(), pa.uint8(), pa.uint16()], "int"),
    **dict.fromkeys([pa.large_string(), pa.string_view()], "string"),
    **dict.fromkeys([pa.large_binary(), pa.binary_view()], "binary"),
    pa.null(): "string",
    pa.uint32(): "long",
    pa.uint64(): "decimal(20,0)",
    pa.float16(): "float",
    pa.date64(): "date",
}

_OTHER_NAMES = {"bool": "boolean", "integer": "int", "bigint": "long", "text": "string", "varchar": "string"}

_PATH_PART = r"""(?:"(?:[^"]|"")+"|`(?:[^`]|``)+`|[^."`][^.]*)"""


def to_arrow(schema: Message) -> pa.Schema:
    return pa.schema(_arrow_type(schema))


def _arrow_type(iceberg: Any) -> pa.DataType:
    if isinstance(iceberg, str):
        return _PRIMITIVES[iceberg] if iceberg in _PRIMITIVES else pa.decimal128(*map(int, re.findall(r"\d+", iceberg)))
    if iceberg["type"] == "struct":
        return pa.struct(pa.field(f["name"], _arrow_type(f["type"]), not f["required"]) for f in iceberg["fields"])
    part = "element" if iceberg["type"] == "list" else "value"
    field = pa.field(part, _arrow_type(iceberg[part]), not iceberg[f"{part}-required"])
    return pa.list_(field) if part == "element" else pa.map_(_arrow_type(iceberg["key"]), field)


def from_arrow(schema: pa.Schema) -> Message:
    return _struct(schema, itertools.count(1))


def with_doubles(schema: pa.Schema) -> pa.Schema:
    """Every float, at any depth, as a double."""

    def widened(node: Any) -> Any:
        if isinstance(node, dict):
            return {key: part if key == "name" else widened(part) for key, part in node.items()}
        return list(mapped(widened, node)) if isinstance(node, list) else "double" if node == "float" else node

    return to_arrow(widened(from_arrow(schema)))


def doubles_in(node: Any, path: tuple[str, ...] = ()) -> Iterator[tuple[tuple[str, ...], int]]:
    """The path and the id of every double in a schema or a type, at any depth."""
    if not isinstance(node, dict):
        return
    parts = [(field["name"], field["id"], field["type"]) for field in node.get("fields", [])]
    parts += [(part, node[f"{part}-id"], node[part]) for part in ("element", "key", "value") if part in node]
    for name, number, inner in parts:
        yield from [((*path, name), number)] if inner == "double" else doubles_in(inner, (*path, name))


def added_doubles(schemas: list[Message]) -> frozenset[tuple[str, ...]]:
    """The paths of the doubles that a table was not created with."""
    if len(schemas) == 1:
        return frozenset()
    last_chosen = max(_ids_in(schemas[0]))
    return frozenset(path for path, number in doubles_in(schemas[-1]) if number > last_chosen)


def with_column(schema: Message, path: str, column_type: pa.DataType | str) -> Message:
    changed = copy.deepcopy(schema)
    *parents, name = _parts_of(path)
    parent: Any = changed
    for part in parents:
        parent = place[0][place[1]] if (place := _place_of(part, parent)) else None
    while _item_of(parent):
        parent = parent[_item_of(parent)]
    if not isinstance(parent, dict):
        message = f'there is no struct "{".".join(parents)}": to add a top-level column with a dot, quote its name'
        raise TidewaterError(ErrorCode.BAD_REQUEST, message)
    ids = itertools.count(max(_ids_in(schema)) + 1)
    parent["fields"].append({"id": next(ids), "name": name, "required": False, "type": _iceberg_type(column_type, ids)})
    return changed


def with_wider_column(schema: Message, path: str, wider: pa.DataType | str) -> Message:
    changed = copy.deepcopy(schema)
    holder: Message = {"type": changed}
    key = "type"
    for part in [path] if _place_of(path, schema) else _parts_of(path):
        if not (place := _place_of(part, holder[key])):
            raise TidewaterError(ErrorCode.BAD_REQUEST, f'there is no column "{path}"')
        holder, key = place
    holder[key] = _iceberg_type(wider, itertools.count())
    return changed


def _parts_of(path: str) -> list[str]:
    """Splits at the dots that are outside quotes."""
    if not re.fullmatch(rf"{_PATH_PART}(\.{_PATH_PART})*", path):
        raise TidewaterError(ErrorCode.BAD_REQUEST, f'"{path}" is not the name of a column or a field')
    parts = re.findall(rf"{_PATH_PART}(?=\.|\Z)", path)
    return [part[1:-1].replace(2 * part[0], part[0]) if part[0] in '"`' else part for part in parts]


def _item_of(iceberg: Any) -> str | None:
    return {"list": "element", "map": "value"}.get(iceberg["type"]) if isinstance(iceberg, dict) else None


def _place_of(name: str, parent: Any) -> tuple[Message, str] | None:
    """Where the type of a part is kept. A list's `element` or a map's `value` need not be named on the way."""
    if item := _item_of(parent):
        return (parent, item) if name.lower() == item else _place_of(name, parent[item])
    fields = parent["fields"] if isinstance(parent, dict) else []
    return next(((field, "type") for field in fields if field["name"].lower() == name.lower()), None)


def _ids_in(node: Any) -> Iterator[int]:
    if isinstance(node, list):
        for item in node:
            yield from _ids_in(item)
    elif isinstance(node, dict):
        for key, value in node.items():
            yield from [value] if key.endswith("id") else _ids_in(value)


def _struct(fields: Iterable[pa.Field], ids: Iterator[int]) -> Message:
    """Siblings are numbered before their children, which is Iceberg's order."""
    numbered = [(next(ids), field) for field in fields]
    return {"type": "struct", "fields": [_field(number, field, ids) for number, field in numbered]}


def _field(number: int, field: pa.Field, ids: Iterator[int]) -> Message:
    try:
        return {
            "id": number,
            "name": field.name,
            "required": not field.nullable,
            "type": _iceberg_type(field.type, ids),
        }
    except TidewaterError as refusal:
        raise TidewaterError(refusal.code, f'column "{field.name}": {refusal.message}') from None


def _part(name: str, number: int, field: pa.Field, ids: Iterator[int]) -> Message:
    return {f"{name}-id": number, name: _iceberg_type(field.type, ids), f"{name}-required": not field.nullable}


def _iceberg_type(arrow: pa.DataType | str, ids: Iterator[int]) -> Message | str:
    if isinstance(arrow, str):
        return _usual_name(arrow)
    if pa.types.is_struct(arrow):
        return _struct(arrow, ids)
    if pa.types.is_map(arrow):
        key_id, value_id = next(ids), next(ids)
        key = {"key-id": key_id, "key": _iceberg_type(arrow.key_type, ids)}
        return {"type": "map", **key, **_part("value", value_id, arrow.item_field, ids)}
    if is_list(arrow):
        return {"type": "list", **_part("element", next(ids), arrow.value_field, ids)}
    if pa.types.is_dictionary(arrow):
        return _iceberg_type(arrow.value_type, ids)
    name = primitive_name(arrow)
    if name is None:
        raise TidewaterError(ErrorCode.BAD_REQUEST, f"the Arrow type {arrow} has no counterpart in a table")
    return name


def _usual_name(given: str) -> str:
    """As a node spells it in replies. The node refuses what is no type."""
    if "<" in given:
        raise TidewaterError(ErrorCode.BAD_REQUEST, f'"{given}" is a nested type: give it as an Arrow type')
    name = given.strip().lower()
    if name not in _PRIMITIVES:
        with contextlib.suppress(ValueError):
            name = primitive_name(pa.type_for_alias(name)) or name
    return _OTHER_NAMES.get(name, name)


def primitive_name(arrow: pa.DataType) -> str | None:
    """The narrowest column type that holds every value of an Arrow type."""
    if isinstance(arrow, pa.BaseExtensionType):
        return "uuid" if arrow == pa.uuid() else None
    if pa.types.is_decimal(arrow):
        return f"decimal({arrow.precision},{arrow.scale})"
    if pa.types.is_timestamp(arrow):
        return "timestamptz" if arrow.tz else "timestamp"
    return "binary" if pa.types.is_fixed_size_binary(arrow) else _NAMES.get(arrow)


def is_list(arrow: pa.DataType) -> bool:
    return isinstance(arrow, pa.ListType | pa.LargeListType | pa.FixedSizeListType | pa.ListViewType)
