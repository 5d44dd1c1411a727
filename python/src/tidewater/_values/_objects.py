"""Packs the dicts whose values are already exactly their columns' types. It converts nothing and refuses nothing."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from datetime import UTC, date, datetime, timezone
from decimal import Decimal
from typing import Any
from uuid import UUID
from zoneinfo import ZoneInfo

import pyarrow as pa

from tidewater._optional import if_imported

from .._unbroken import mapped
from ._frames import holds, items_of, mapping_of
from ._iterables import Allowance, Cells, named_values

_Test = Callable[[Any], bool]

# Arrow packs a value of these classes unchanged, or raises.
_CLASSES = {
    pa.bool_(): bool,
    pa.int32(): int,
    pa.int64(): int,
    pa.float64(): float,
    pa.string(): str,
    pa.binary(): bytes,
    pa.date32(): date,
}
_UNCHANGING = frozenset({*_CLASSES.values(), datetime, Decimal, UUID, type(None)})


class Packer:
    """The packing of one field's values."""

    def __init__(self, field: pa.Field) -> None:
        self.name: str = field.name
        self._type = field.type
        self._is_uuid = field.type == pa.uuid()
        self._has_instants = holds(field.type, lambda part: part == pa.timestamp("us", "UTC"))
        self._is_exact = _test_of_field(field)
        if self._is_uuid:
            self._is_exact = lambda value: type(value) is UUID or (value is None and field.nullable)
        self._class = _CLASSES.get(field.type)
        self._classes = {self._class, type(None)} if field.nullable else {self._class}
        if self._class is float:
            # Arrow raises unless the double is the same number.
            self._classes.add(int)
        self._own_types: dict[type, pa.DataType] = {} if field.type.num_fields else {str: pa.string()}
        if pa.types.is_integer(field.type) or pa.types.is_floating(field.type) or pa.types.is_decimal(field.type):
            self._own_types |= {float: pa.float64(), int: pa.int64()}
        if field.type == pa.timestamp("us", "UTC"):
            self._own_types[datetime] = pa.timestamp("us")

    def pack_as_given(self, values: list[Any]) -> pa.Array | None:
        """Values that are all of one other class, such as times given as text, in that class's own type."""
        first = next((value for value in values if value is not None), None)
        kind = type(first)
        if kind in self._classes or kind not in self._own_types or not set(map(type, values)) <= {kind, type(None)}:
            return None
        if kind is datetime and any(value and value.tzinfo for value in values):
            return None
        with suppress(OverflowError, ValueError):
            return pa.array(values, self._own_types[kind])
        return None

    def pack(self, values: list[Any]) -> tuple[pa.Array, list[int]]:
        """The column, and where it has a null in place of a value that is not exact. It may change `values`."""
        if self._class is None:
            return self._pack_each(values, [])
        others: list[int] = []
        if strangers := set(map(type, values)) - self._classes:
            classes = list(map(type, values))
            others = _blank(values, [at for stranger in strangers for at in _places_of(stranger, classes)])
        with suppress(OverflowError, ValueError):
            return pa.array(values, self._type), others
        if self._class is not int:
            return self._pack_each(values, others)
        bound = 1 << self._type.bit_width - 1
        others += _blank(values, [at for at, value in enumerate(values) if value and not -bound <= value < bound])
        return pa.array(values, self._type), others

    def _pack_each(self, values: list[Any], others: list[int]) -> tuple[pa.Array, list[int]]:
        others += _blank(values, [at for at, exact in enumerate(mapped(self._is_exact, values)) if not exact])
        if self._is_uuid:
            return self._type.wrap_array(pa.array([value and value.bytes for value in values], pa.binary(16))), others
        if all(value is None for value in values):
            return pa.nulls(len(values), self._type), others
        try:
            return pa.array(_in_utc(values) if self._has_instants else values, self._type), others
        except pa.ArrowNotImplementedError:
            return pa.nulls(len(values), self._type), list(range(len(values)))


def pack(rows: Sequence[Any], packers: list[Packer], schema: pa.Schema) -> tuple[pa.Table, list[int]]:
    """A row for each row, and in order those among them that only stand in for a row that is not exact.

    If none does, the table may have columns of other types, for a node to convert.
    """
    names = set(schema.names)
    others: set[int] = set()
    if set(map(type, rows)) != {dict} or not all(map(names.issuperset, rows)):
        others = {at for at, row in enumerate(rows) if type(row) is not dict or not names.issuperset(row)}
        rows = [{} if at in others else row for at, row in enumerate(rows)]
    columns: list[pa.Array] = []
    for packer in packers:
        if len(others) == len(rows):
            columns.append(pa.nulls(len(rows), schema.field(len(columns)).type))
            continue
        name = packer.name
        values = [row.get(name) for row in rows]
        if (column := packer.pack_as_given(values)) is None:
            column, inexact = packer.pack(values)
            others.update(inexact)
        columns.append(column)
    if [column.type for column in columns] == schema.types:
        return pa.Table.from_arrays(columns, schema=schema), sorted(others)
    return pa.Table.from_arrays(columns, schema.names), list(range(len(rows))) if others else []


def row_as_it_is_now(row: Any, cells: Cells) -> Any:
    """A copy of a row from a generator, which may go on to refill its containers or advance its iterators."""
    if type(row) is dict and _UNCHANGING.issuperset(map(type, row.values())):
        return row.copy()
    pairs = named_values(row.as_py() if isinstance(row, pa.Scalar) else row)
    if pairs is None:
        return row
    return mapping_of(
        [(name, item if type(item) in _UNCHANGING else cells.walked(_as_it_is_now, name, item)) for name, item in pairs]
    )


def _as_it_is_now(value: Any, allowance: Allowance, depth: int) -> Any:
    if type(value) in _UNCHANGING or isinstance(value, str | bytes):
        return value
    if isinstance(value, pa.Scalar):
        return value.as_py() if value.type.num_fields else value
    if isinstance(value, bytearray | memoryview):
        return bytes(value)
    if (pairs := named_values(value)) is not None:
        allowance.spend(len(value), depth)
        return mapping_of([(name, _as_it_is_now(item, allowance, depth + 1)) for name, item in pairs])
    # A frame is refused as a value, and a set of flags is a number.
    if not isinstance(value, Iterable) or hasattr(value, "columns") or isinstance(value, int | float):
        return value
    numpy = if_imported("numpy")
    if numpy and isinstance(value, numpy.ndarray | numpy.generic) and (value.dtype != object or not value.ndim):
        allowance.spend(value.size, depth)
        return value.copy()
    items = [_as_it_is_now(item, allowance, depth + 1) for item in allowance.items_of(items_of(value), depth)]
    return tuple(items) if isinstance(value, tuple) else items


def own_unless_changed(own: Any, copy: Any, cells: Cells) -> Any:
    """The job's own object may carry more than its values, such as the line that it came from."""
    # Arrays and pandas' NA raise where others would be true or false, and the job's iterables may be closed by now.
    with suppress(Exception):
        if row_as_it_is_now(own, cells) == copy:
            return own
    return copy


def _in_utc(exact: Any) -> Any:
    """Arrow drops each time's zone while `PYARROW_IGNORE_TIMEZONE` is set, as it is by `import pyspark.pandas`."""
    kind = type(exact)
    if kind is datetime and exact.tzinfo:
        return exact.astimezone(UTC)
    if kind is list:
        return [_in_utc(each) for each in exact]
    return {key: _in_utc(item) for key, item in exact.items()} if kind is dict else exact


def _places_of(wanted: type, classes: list[type]) -> Iterator[int]:
    """`index` searches several times as fast as a loop."""
    at = -1
    with suppress(ValueError):
        while True:
            yield (at := classes.index(wanted, at + 1))


def _blank(values: list[Any], positions: list[int]) -> list[int]:
    for at in positions:
        values[at] = None
    return positions


def _test_of_field(field: pa.Field) -> _Test:
    test, nullable = exactness_of(field.type), bool(field.nullable)
    return lambda value: nullable if value is None else test(value)


def exactness_of(arrow: pa.DataType) -> _Test:
    if pa.types.is_integer(arrow):
        fitting = range(-(1 << arrow.bit_width - 1), 1 << arrow.bit_width - 1)
        return lambda value: type(value) is int and value in fitting
    if pa.types.is_string(arrow):
        return lambda value: type(value) is str and (value.isascii() or _is_unicode(value))
    if arrow in _CLASSES:
        kind = _CLASSES[arrow]
        return lambda value: type(value) is kind
    if pa.types.is_timestamp(arrow):
        zones = (timezone, ZoneInfo) if arrow.tz else (type(None),)
        return lambda value: type(value) is datetime and type(value.tzinfo) in zones and 1 < value.year < 9999
    if pa.types.is_decimal(arrow):
        step, bound = Decimal(f"1e-{arrow.scale}"), Decimal(f"1e{arrow.precision - arrow.scale}")
        return lambda value: type(value) is Decimal and value.same_quantum(step) and value.copy_abs() < bound
    if pa.types.is_list(arrow):
        element = _test_of_field(arrow.value_field)
        return lambda value: type(value) is list and all(mapped(element, value))
    if pa.types.is_map(arrow) and (pa.types.is_string(arrow.key_type) or pa.types.is_integer(arrow.key_type)):
        key, item = exactness_of(arrow.key_type), _test_of_field(arrow.item_field)
        return lambda value: type(value) is dict and all(mapped(key, value)) and all(mapped(item, value.values()))
    if pa.types.is_struct(arrow):
        fields = {field.name: _test_of_field(field) for field in arrow}
        return lambda value: (
            type(value) is dict
            and value.keys() <= fields.keys()
            and all(test(value.get(name)) for name, test in fields.items())
        )
    return lambda _: False


def _is_unicode(text: str) -> bool:
    try:
        text.encode()
    except UnicodeEncodeError:
        return False
    return True
