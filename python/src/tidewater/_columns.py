"""Fits columns to a table's types, by name. A value changes type only if it fits, and only floats round."""

import uuid
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from datetime import date, datetime
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._schema import is_list, primitive_name

_NUMBERS = {"int", "long", "float", "double", "decimal"}
_TIMES = {"date", "timestamp", "timestamptz"}
_ALWAYS_FIT = {kind.id for kind in (pa.bool_(), pa.int32(), pa.int64(), pa.float32(), pa.float64(), pa.binary())}
_SOURCES = {
    **dict.fromkeys(_NUMBERS, _NUMBERS),
    **dict.fromkeys(_TIMES, _TIMES - {"timestamptz"}),
    "timestamptz": _TIMES,
    "boolean": {"boolean"},
    "string": {"binary", "uuid"},
    "binary": {"binary"},
    "uuid": {"binary", "uuid"},
}


class MisfitError(Exception):
    """A value that does not fit its column. `whole_column` says that no row of such an input could."""

    def __init__(self, reason: str, *, whole_column: bool = False) -> None:
        super().__init__(reason)
        self.whole_column = whole_column
        self.path: list[str] = []

    def describe(self, *place: str) -> str:
        where = ", ".join([*place, f'column "{".".join(self.path)}"'] if self.path else place)
        return f"{where}: {self}" if where else str(self)


@contextmanager
def within(column: str) -> Iterator[None]:
    """Names the column in whatever goes wrong with its values."""
    try:
        try:
            yield
        except (ValueError, TypeError, OverflowError, pa.ArrowNotImplementedError) as refused:
            raise MisfitError(str(refused)) from refused
    except MisfitError as misfit:
        misfit.path.insert(0, column)
        raise


def match_names(names: Sequence[Any], fields: pa.StructType) -> dict[str, int]:
    """For each field that is among the names, where. Letter case and surrounding spaces do not matter."""
    known = {field.name.strip().lower(): field.name for field in fields}
    positions: dict[str, int] = {}
    for position, name in enumerate(names):
        match = known.get(str(name).strip().lower())
        if match is None:
            columns = ", ".join(list(known.values())[:20])
            raise MisfitError(f'there is no column "{name}": the columns are {columns}', whole_column=True)
        if positions.setdefault(match, position) != position:
            raise MisfitError(f'the column "{name}" appears twice', whole_column=True)
    return positions


def conform(array: pa.Array, target: pa.DataType) -> pa.Array:
    """The same values as `target`, having passed every check that a node makes."""
    if array.type == target and target.id in _ALWAYS_FIT:
        return array
    if array.null_count == len(array):
        return pa.nulls(len(array), target)
    if pa.types.is_dictionary(array.type):
        views = array.type.value_type in (pa.string_view(), pa.binary_view())
        values = conform(array.dictionary, target) if views else array.dictionary
        return conform(values.take(array.indices), target)
    if pa.types.is_struct(target) and pa.types.is_struct(array.type):
        return _struct(array, target)
    if pa.types.is_map(target) and (pa.types.is_map(array.type) or is_list(array.type)):
        return _map(array, target)
    if pa.types.is_list(target) and is_list(array.type):
        elements = _field(array.flatten(), target.value_field)
        return pa.ListArray.from_arrays(_offsets(array), elements, target, mask=array.is_null())
    return _primitive(array, target)


def _field(array: pa.Array, field: pa.Field, nulls_of_parent: int = 0) -> pa.Array:
    with within(field.name):
        converted = conform(array, field.type)
        if not field.nullable and converted.null_count > nulls_of_parent:
            raise MisfitError("a value is required")
        return converted


def _struct(array: pa.StructArray, target: pa.StructType) -> pa.Array:
    positions = match_names([field.name for field in array.type], target)
    given = array.flatten()
    children = []
    for field in target:
        if field.name not in positions and not field.nullable:
            raise MisfitError(f'the required column "{field.name}" is missing', whole_column=True)
        child = given[positions[field.name]] if field.name in positions else pa.nulls(len(array))
        children.append(_field(child, field, array.null_count))
    return pa.StructArray.from_arrays(children, fields=list(target), mask=array.is_null())


def _map(array: pa.Array, target: pa.MapType) -> pa.Array:
    """Polars has no maps, and holds them as lists of key-value structs."""
    if pa.types.is_map(array.type):
        array = array.cast(pa.list_(pa.struct([array.type.key_field, array.type.item_field])))
    entries = array.flatten()
    if not len(entries):
        keys = values = pa.nulls(0)
    elif pa.types.is_struct(entries.type) and entries.type.num_fields == 2:
        keys, values = entries.flatten()
    else:
        raise _mismatch(array.type, target)
    keys, values = _field(keys, target.key_field), _field(values, target.item_field)
    maps = pa.MapArray.from_arrays(_offsets(array), keys, values, target, mask=array.is_null())
    owners = pa.ListArray.from_arrays(maps.offsets, keys).value_parent_indices()
    pairs = pa.table({"owner": owners, "key": getattr(keys, "storage", keys)})
    if pairs.group_by(["owner", "key"], use_threads=False).aggregate([]).num_rows < len(keys):
        raise MisfitError("a key appears twice")
    return maps


def _offsets(lists: pa.Array) -> pa.Array:
    ends = pc.cumulative_sum_checked(pc.list_value_length(lists).fill_null(0).cast(pa.int32()))
    return pa.concat_arrays([pa.array([0], pa.int32()), ends])


def _kind(arrow: pa.DataType) -> str:
    return (primitive_name(arrow) or "").partition("(")[0]


def _mismatch(source: pa.DataType, target: pa.DataType) -> MisfitError:
    given, wanted = (primitive_name(arrow) or arrow for arrow in (source, target))
    return MisfitError(f"the input has {given}, and the table has {wanted}", whole_column=True)


def _primitive(array: pa.Array, target: pa.DataType) -> pa.Array:
    source, kind = _kind(array.type), _kind(target)
    if not kind or (source != "string" and source not in _SOURCES[kind]):
        raise _mismatch(array.type, target)
    if kind in _TIMES:
        return _time(array, target)
    if kind in ("float", "double"):
        return _float(array, target)
    if kind == "uuid" and source != "uuid":
        if source == "string":
            array = pa.array([text if text is None else uuid.UUID(text).bytes for text in array.to_pylist()])
        return pa.ExtensionArray.from_storage(target, array.cast(pa.binary(16)))
    if (source, kind) == ("uuid", "string"):
        return pa.array([value and str(value) for value in array.to_pylist()], target)
    if kind == "decimal" and source != "decimal":
        # Arrow would round a float, and refuse an integer by its type rather than by its value.
        array = array.cast(pa.string())
    converted = array.cast(target)
    converted.validate(full=True)
    return converted


def _float(array: pa.Array, target: pa.DataType) -> pa.Array:
    doubles = array.cast(pa.float64(), safe=False)
    converted = doubles.cast(target, safe=False)
    if target != pa.float64() and pc.any(pc.and_(pc.is_inf(converted), pc.is_finite(doubles))).as_py():
        raise MisfitError("the number does not fit in float")
    return converted


def _time(array: pa.Array, target: pa.DataType) -> pa.Array:
    """Times without a zone are in UTC, and nanoseconds are dropped."""
    micros = pa.timestamp("us")
    if _kind(array.type) == "string":
        parsed = [text if text is None else datetime.fromisoformat(text) for text in array.to_pylist()]
        return from_scalars(parsed, target)
    if pa.types.is_timestamp(array.type) and array.type.unit == "ns":
        array = pc.floor_temporal(array.cast(pa.timestamp("ns")), unit="microsecond")
    instants = array.cast(micros)
    lowest, highest = pc.min_max(instants).values()
    if lowest.value < pa.scalar(datetime.min, micros).value or highest.value > pa.scalar(datetime.max, micros).value:
        raise MisfitError("a date or time must lie in the years 1 to 9999")
    converted = instants.cast(target)
    if target == pa.date32() and not converted.cast(micros).equals(instants):
        raise MisfitError("a date cannot hold a time of day")
    return converted


def from_scalars(values: Sequence[Any], target: pa.DataType) -> pa.Array:
    """Each class is converted apart, or the first value's class would be forced on the others."""
    classes = set(map(type, values)) - {type(None)}
    if len(classes) <= 1 and not any(issubclass(kind, date) for kind in classes):
        return conform(_infer(values), target)
    rows_by_class: defaultdict[tuple[type, bool], list[int]] = defaultdict(list)
    for row, value in enumerate(values):
        rows_by_class[type(value), getattr(value, "tzinfo", None) is None].append(row)
    parts = [conform(_infer([values[row] for row in rows]), target) for rows in rows_by_class.values()]
    order = pa.array([row for rows in rows_by_class.values() for row in rows])
    return pa.concat_arrays(parts).take(pc.sort_indices(order))


def _infer(values: Sequence[Any]) -> pa.Array:
    if isinstance(next((value for value in values if value is not None), None), uuid.UUID):
        return pa.array([value and value.bytes for value in values], pa.uuid())
    try:
        return pa.array(values)
    except OverflowError:
        # Only a decimal or a float can hold an integer of over 64 bits.
        return pa.array(values, pa.decimal256(76))
