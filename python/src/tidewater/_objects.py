"""Takes Python's dicts and lists apart into Arrow columns in the shape of a table."""

from collections.abc import Mapping, Sequence
from typing import Any

import pyarrow as pa

from ._columns import MisfitError, from_scalars, match_names, within


def from_python(values: Sequence[Any], target: pa.DataType) -> pa.Array:
    """Python objects in the shape of `target`, for `conform` to finish. Arrow alone would turn 1.5 into 1."""
    if pa.types.is_struct(target):
        return _struct_from_python(values, target)
    if pa.types.is_map(target):
        entry = pa.struct({"key": target.key_type, "value": target.item_type})
        pairs = [value.items() if isinstance(value, Mapping) else value for value in values]
        entries = [None if row is None else [_entry(pair) for pair in row] for row in pairs]
        return from_python(entries, pa.list_(entry))
    if pa.types.is_list(target):
        if any(isinstance(value, str | bytes | Mapping) for value in values):
            raise MisfitError("a list is needed")
        offsets, elements = [0], list[Any]()
        for value in values:
            elements.extend(() if value is None else value)
            offsets.append(len(elements))
        return pa.ListArray.from_arrays(offsets, from_python(elements, target.value_type), mask=_nones(values))
    return from_scalars(values, target)


def _entry(pair: Any) -> Any:
    return pair if isinstance(pair, Mapping) else dict(zip(("key", "value"), pair, strict=True))


def _nones(values: Sequence[Any]) -> pa.Array:
    return pa.array([value is None for value in values], pa.bool_())


def _struct_from_python(rows: Sequence[Any], target: pa.StructType) -> pa.Array:
    names = {field.name for field in target}
    named = [{} if row is None else _by_name(row, names, target) for row in rows]
    children = []
    for field in target:
        name = field.name
        with within(name):
            children.append(from_python([row.get(name) for row in named], field.type))
    return pa.StructArray.from_arrays(children, names=[field.name for field in target], mask=_nones(rows))


def _by_name(row: Any, names: set[str], target: pa.StructType) -> Mapping[str, Any]:
    if not isinstance(row, dict | Mapping):
        raise MisfitError(f"a dict is needed, not {type(row).__name__}")
    if row.keys() <= names:
        return row
    values = list(row.values())
    return {name: values[position] for name, position in match_names(list(row), target).items()}
