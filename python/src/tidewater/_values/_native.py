"""Writes a few dicts in the native encoding of docs/rows.md. Arrow costs more for each column than this does for a row.

Like the packing for Arrow, it takes only values that are already of their columns' types, and refuses nothing.
"""

import struct
from collections.abc import Callable, Sequence
from datetime import UTC, date, datetime, timedelta
from itertools import chain
from math import isinf
from typing import Any
from uuid import UUID

import pyarrow as pa

from .._unbroken import mapped
from ._batches import Batch, Source
from ._frames import holds
from ._objects import exactness_of

_MOST_ROWS = 500

# Up to this many values, sending a batch costs more than encoding it a second time.
_FEW_VALUES = 256

# Every value takes at least a bit, so this much is within each of a node's limits.
_MOST_BYTES = 1 << 20

_LARGEST_FLOAT = 3.4028234663852886e38
_EXACT_AS_DOUBLES = range(-(2**53), 2**53)
_FIRST_DAY = date(1970, 1, 1).toordinal()
_MICROSECOND = timedelta(microseconds=1)

# Encodes values, none of which is null.
_Values = Callable[[list[Any]], bytes]


class _InexactError(Exception):
    """A node must judge these rows."""


class _Column:
    def __init__(self, field: pa.Field) -> None:
        self.name: str = field.name
        self.nullable: bool = field.nullable
        self.is_flat = not field.type.num_fields
        is_struct = pa.types.is_struct(field.type)
        self._fields = {part.name: _Column(part) for part in field.type} if is_struct else {}
        self._values = None if is_struct else _values_of(field.type)

    def encode(self, slots: list[Any], nulls_of_parent: int = 0) -> bytes:
        present = [value for value in slots if value is not None]
        nulls = len(slots) - len(present)
        if nulls > nulls_of_parent and not self.nullable:
            raise _InexactError
        head = _bitmap([value is None for value in slots]) if nulls else b"\0" if self.nullable else b""
        if self._values is not None:
            return head + self._values(present)
        _require(all(type(value) is dict and value.keys() <= self._fields.keys() for value in present))
        parts = (
            part.encode([None if value is None else value.get(name) for value in slots], nulls)
            for name, part in self._fields.items()
        )
        return b"".join([head, *parts])


class Encoder:
    """Encodes rows of one schema, at a cost that grows with the columns that they name. Thread-safe."""

    def __init__(self, schema: pa.Schema) -> None:
        self._schema = schema
        self._columns = {field.name: (at, _Column(field)) for at, field in enumerate(schema)}
        self._never_blank = {name for name, (_, each) in self._columns.items() if not (each.nullable and each.is_flat)}
        self._nested = {name for name, (_, each) in self._columns.items() if not each.is_flat}
        has_floats = any(holds(arrow, pa.types.is_float32) for arrow in schema.types)
        # Only the table's owner rounds to a float, since the column may be a double by now.
        self._format = "native_doubles" if has_floats else "native"

    def encode(self, rows: Any) -> Batch | None:
        """None unless they are a short list of exact dicts."""
        if type(rows) not in (list, tuple) or len(rows) > _MOST_ROWS:
            return None
        if not rows:
            return Batch(b"", 0, self._format, self._schema)
        # Another thread may change the job's list.
        listed = list(rows)
        for row in listed:
            if type(row) is not dict:
                return None
        source = self._source_of(listed)
        try:
            encoded = self._bytes_of(listed if source is None else source.rows)
        except (_InexactError, KeyError, struct.error, UnicodeEncodeError):
            return None
        if len(encoded) > _MOST_BYTES:
            return None
        return Batch(encoded, len(listed), self._format, self._schema, None, source)

    def _source_of(self, rows: list[dict[str, Any]]) -> Source | None:
        """The job may change its dicts later, so they are copied. It could still change a nested value."""
        if sum(map(len, rows)) > _FEW_VALUES:
            return None
        copies = [row.copy() for row in rows]
        is_flat = not self._nested or all(map(self._nested.isdisjoint, copies))
        return Source(copies, self._bytes_of) if is_flat else None

    def _bytes_of(self, rows: list[dict[str, Any]]) -> bytes:
        parts = [_bitmap([True] * len(rows))] * len(self._columns)
        for name in self._never_blank.union(*rows):
            at, column = self._columns[name]
            parts[at] = column.encode([row.get(name) for row in rows])
        return varints([len(rows)]) + b"".join(parts)


def _require(exact: bool) -> None:
    if not exact:
        raise _InexactError


def _bitmap(nulls: list[bool]) -> bytes:
    bits = int(bytes(nulls)[::-1].translate(_DIGITS), 2)
    return b"\1" + bits.to_bytes((len(nulls) + 7) // 8, "little")


_DIGITS = bytes.maketrans(b"\0\1", b"01")


def varints(numbers: list[int]) -> bytes:
    encoded = bytearray()
    for number in numbers:
        while number >= 0x80:
            encoded.append(number & 0x7F | 0x80)
            number >>= 7
        encoded.append(number)
    return bytes(encoded)


def _lengths(values: list[Any]) -> bytes:
    lengths = list(map(len, values))
    if not lengths or max(lengths) < 0x80:
        return bytes(lengths)
    _require(sum(lengths) <= _MOST_BYTES)
    return varints(lengths)


def _of_class(kind: type, values: list[Any]) -> list[Any]:
    for value in values:
        if type(value) is not kind:
            raise _InexactError
    return values


def _fixed(code: str, numbers: Sequence[Any]) -> bytes:
    return struct.pack(f"<{len(numbers)}{code}", *numbers)


def _variable(values: list[bytes]) -> bytes:
    return _lengths(values) + b"".join(values)


def _doubles(values: list[Any]) -> bytes:
    for value in values:
        if type(value) is not float and not (type(value) is int and value in _EXACT_AS_DOUBLES):
            raise _InexactError
    return _fixed("d", values)


def _floats(values: list[Any]) -> bytes:
    encoded = _doubles(values)
    _require(not any(abs(value) > _LARGEST_FLOAT and not isinf(value) for value in values))
    return encoded


_PLAIN: dict[pa.DataType, _Values] = {
    pa.bool_(): lambda values: bytes(_of_class(bool, values)),
    pa.int32(): lambda values: _fixed("i", _of_class(int, values)),
    pa.int64(): lambda values: _fixed("q", _of_class(int, values)),
    pa.float32(): _floats,
    pa.float64(): _doubles,
    pa.date32(): lambda values: _fixed("i", [day.toordinal() - _FIRST_DAY for day in _of_class(date, values)]),
    pa.string(): lambda values: _variable([text.encode() for text in _of_class(str, values)]),
    pa.binary(): lambda values: _variable(_of_class(bytes, values)),
}


def _values_of(arrow: pa.DataType) -> _Values:
    if arrow == pa.uuid():
        return lambda values: b"".join(value.bytes for value in _of_class(UUID, values))
    if pa.types.is_list(arrow):
        return _lists_of(_Column(arrow.value_field))
    if pa.types.is_map(arrow):
        return _maps_of(arrow)
    if arrow in _PLAIN:
        return _PLAIN[arrow]
    is_exact, encode = exactness_of(arrow), _times_of(arrow) if pa.types.is_timestamp(arrow) else _decimals_of(arrow)

    def checked(values: list[Any]) -> bytes:
        _require(all(mapped(is_exact, values)))
        return encode(values)

    return checked


def _times_of(arrow: pa.DataType) -> _Values:
    epoch = datetime(1970, 1, 1, tzinfo=UTC if arrow.tz else None)
    return lambda values: _fixed("q", [(time - epoch) // _MICROSECOND for time in values])


def _decimals_of(arrow: pa.DataType) -> _Values:
    size, scale = 8 if arrow.precision <= 18 else 16, 10**arrow.scale

    def encode(value: Any) -> bytes:
        above, below = value.as_integer_ratio()
        return int(above * scale // below).to_bytes(size, "little" if size == 8 else "big", signed=True)

    return lambda values: b"".join(mapped(encode, values))


def _lists_of(element: _Column) -> _Values:
    return lambda values: _lengths(_of_class(list, values)) + element.encode(list(chain(*values)))


def _maps_of(arrow: pa.DataType) -> _Values:
    keys, items = _Column(arrow.key_field), _Column(arrow.item_field)
    # Whether other keys are the same is for a node to say.
    has_plain_keys = pa.types.is_string(arrow.key_type) or pa.types.is_integer(arrow.key_type)

    def encode(values: list[Any]) -> bytes:
        lengths = _lengths(_of_class(dict, values))
        _require(has_plain_keys or not any(values))
        return lengths + keys.encode(list(chain(*values))) + items.encode(list(chain(*map(dict.values, values))))

    return encode
