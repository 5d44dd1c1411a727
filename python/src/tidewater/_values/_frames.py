"""Lays Arrow columns out anew, and tells which already hold a table's values. It changes no value and refuses none."""

import datetime
import json
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from datetime import date
from decimal import Decimal
from math import isnan
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from tidewater._optional import if_imported

from .._unbroken import mapped
from ._iterables import Allowance, Lazy, TooMuchError

_TEXT = (pa.string(), pa.large_string())
_BYTES = (pa.binary(), pa.large_binary())
_LARGE = {pa.string(): pa.large_string(), pa.binary(): pa.large_binary()}
_WITHOUT_VIEWS = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}
_FIRST_DAY, _LAST_DAY = ((day - date(1970, 1, 1)).days for day in (date.min, date.max))
_MICROS_A_DAY = 86_400_000_000

# Some of these can be iterated, but each is one value.
_WHOLE = (str, int, bytes, bytearray, memoryview, pa.Scalar)


class Repeating(dict[Any, Any]):
    """A copy of a mapping that gives a key twice, as a `MultiDict` may. A node refuses it."""

    def __init__(self, pairs: list[tuple[Any, Any]]) -> None:
        super().__init__(pairs)
        self._pairs = pairs

    def items(self) -> Any:
        return self._pairs


class Single(float):
    """A 32-bit float, which gives a decimal other digits than the same number does as a double."""


def mapping_of(pairs: list[tuple[Any, Any]]) -> dict[Any, Any]:
    return copy if len(copy := dict(pairs)) == len(pairs) else Repeating(pairs)


def with_singles(value: Any, arrow: pa.DataType) -> Any:
    """Marks the 32-bit floats of a value that had this type before it became Python's objects."""
    if isinstance(value, float):
        return Single(value) if is_single(arrow) else value
    if isinstance(value, dict) and pa.types.is_struct(arrow):
        return {field.name: with_singles(value.get(field.name), field.type) for field in arrow}
    if isinstance(value, dict) and pa.types.is_map(arrow):
        return with_singles(list(value.items()), arrow)
    if isinstance(value, tuple) and pa.types.is_struct(arrow):
        return tuple(with_singles(part, field.type) for part, field in zip(value, arrow, strict=True))
    if isinstance(value, list) and arrow.num_fields == 1 and not pa.types.is_struct(arrow):
        return [with_singles(item, arrow.field(0).type) for item in value]
    return value


def is_single(arrow: pa.DataType) -> bool:
    return (arrow.value_type if pa.types.is_dictionary(arrow) else arrow) in (pa.float16(), pa.float32())


def is_frame_of(library: str, rows: Any) -> bool:
    module = if_imported(library)
    return module is not None and isinstance(rows, module.DataFrame)


def exports_arrow(rows: Any) -> bool:
    """A pandas Series counts, though it does so itself only from pandas 3 on."""
    pandas = if_imported("pandas")
    return hasattr(rows, "__arrow_c_stream__") or (pandas is not None and isinstance(rows, pandas.Series))


def table_of(rows: Any) -> pa.Table:
    if not hasattr(rows, "__arrow_c_stream__"):
        structs = pa.array(rows)
        rows = structs if isinstance(structs, pa.ChunkedArray) else pa.chunked_array([structs])
    return rows if isinstance(rows, pa.Table) else pa.table(rows)


def to_polars(polars: Any, table: pa.Table) -> Any:
    """Polars has lists for maps, and bytes for uuids. Its older releases lose null maps, and refuse uuids."""
    if _refuses_uuids(polars, table.schema) or _loses_null_maps(polars, table.schema):
        table = table.cast(pa.schema(map(_as_polars_holds_it, table.schema)))
    return polars.DataFrame(table)


def _refuses_uuids(polars: Any, schema: pa.Schema) -> bool:
    if any(holds(arrow, pa.uuid().storage_type.equals) for arrow in schema.types):
        try:
            polars.DataFrame(pa.table({"id": pa.array([None], pa.uuid())}))
        except polars.exceptions.ComputeError:
            return True
    return False


def _loses_null_maps(polars: Any, schema: pa.Schema) -> bool:
    if not any(holds(arrow, pa.types.is_map) for arrow in schema.types):
        return False
    probe = pa.table({"map": pa.array([None], pa.map_(pa.string(), pa.string()))})
    return not polars.DataFrame(probe)["map"].null_count()


def _as_polars_holds_it(field: pa.Field) -> pa.Field:
    if field.type == pa.uuid():
        return field.with_type(field.type.storage_type)
    if not pa.types.is_nested(field.type):
        return field
    inner = [_as_polars_holds_it(field.type.field(at)) for at in range(field.type.num_fields)]
    return field.with_type(pa.struct(inner) if pa.types.is_struct(field.type) else pa.list_(inner[0]))


def is_series_of_objects(rows: Any) -> bool:
    """Whether it is a pandas or Polars Series that holds Python's own objects."""
    pandas, polars = if_imported("pandas"), if_imported("polars")
    if pandas is not None and isinstance(rows, pandas.Series):
        return bool(rows.dtype == object)
    return polars is not None and isinstance(rows, polars.Series) and is_beyond_arrow(rows.dtype)


def is_empty_series(rows: Any) -> bool:
    """With nothing to do, pandas' `apply` leaves the type that a Series had."""
    pandas = if_imported("pandas")
    return pandas is not None and isinstance(rows, pandas.Series) and rows.empty


def objects_of(series: Any) -> list[Any]:
    pandas = if_imported("pandas")
    if pandas is not None and isinstance(series, pandas.Series):
        return objects_of_pandas(series)
    return [row["value"] for row in dicts_of_polars(series.to_frame("value"))]


def items_of(values: Iterable[Any]) -> Iterable[Any]:
    """The items of one value, with the nanoseconds that a Polars Series would drop."""
    polars = if_imported("polars")
    if polars is not None and isinstance(values, polars.Series) and _in_microseconds(values.dtype) != values.dtype:
        return objects_of(values)
    return values


def objects_of_pandas(series: Any) -> list[Any]:
    """To pandas, NaN is a missing value at any depth."""
    given = list(series.array) if str(series.dtype).lower() == "float32" else series.tolist()
    values = [None if missing else value for value, missing in zip(given, series.isna().tolist(), strict=True)]
    numpy = if_imported("numpy")
    if series.dtype == object and any(mapped(_has_items, set(map(type, values)))):
        return [_without_nan_unless_vast(numpy, value) for value in values]
    return values


def _has_items(kind: type) -> bool:
    return issubclass(kind, Iterable) and not issubclass(kind, _WHOLE)


def _without_nan_unless_vast(numpy: Any, value: Any) -> Any:
    """What cannot be walked is refused later."""
    try:
        return _without_nan(numpy, value, Allowance(), 0)
    except TooMuchError:
        return value


def _without_nan(numpy: Any, value: Any, allowance: Allowance, depth: int) -> Any:
    if isinstance(value, (float, numpy.floating)):
        return None if isnan(value) else value
    if isinstance(value, _WHOLE) or value is None:
        return value
    if isinstance(value, Decimal):
        return None if value.is_nan() else value
    if isinstance(value, Mapping):
        allowance.spend(len(value), depth)
        return mapping_of([(key, _without_nan(numpy, item, allowance, depth + 1)) for key, item in value.items()])
    if isinstance(value, tuple) and hasattr(value, "_asdict"):
        return _without_nan(numpy, value._asdict(), allowance, depth)
    if not isinstance(value, list) and not _may_hold_gaps(numpy, value):
        return value
    if not isinstance(value, Collection):
        # A column is looked at more than once, and an iterator can be read only once.
        return Lazy(value, lambda item: _without_nan_unless_vast(numpy, item))
    items = [_without_nan(numpy, item, allowance, depth + 1) for item in allowance.items_of(value, depth)]
    pandas = if_imported("pandas")
    return pandas.Series(items, value.index, object) if isinstance(value, pandas.Series) else items


def _may_hold_gaps(numpy: Any, value: Any) -> bool:
    """Arrow and Polars hold NaN and null apart, and a frame is refused as a value."""
    if isinstance(value, numpy.ndarray | numpy.generic):
        return bool(value.ndim and (value.dtype == object or (value.dtype.kind == "f" and numpy.isnan(value).any())))
    polars = if_imported("polars")
    if not isinstance(value, Iterable) or isinstance(value, range) or hasattr(value, "columns"):
        return False
    if polars and isinstance(value, polars.Series):
        return False
    return not hasattr(getattr(value, "dtype", None), "pyarrow_dtype")


def is_beyond_arrow(polars_type: Any) -> bool:
    """Arrow has no such types, and Polars would export the addresses of its objects."""
    parts = [part.dtype for part in getattr(polars_type, "fields", [])]
    parts += [polars_type.inner] if hasattr(polars_type, "inner") else []
    return str(polars_type) in {"Object", "Int128", "UInt128"} or any(mapped(is_beyond_arrow, parts))


def dicts_of_polars(frame: Any) -> list[dict[str, Any]]:
    """Polars drops nanoseconds from the objects that it makes, so a column that has any gives its times as text."""
    columns = []
    for series in frame:
        coarse = _in_microseconds(series.dtype)
        loses_digits = coarse != series.dtype and not series.cast(coarse).cast(series.dtype).equals(series)
        columns.append(_with_times_as_text(series) if loses_digits else series)
    return list(type(frame)(columns).to_dicts())


def _with_times_as_text(series: Any) -> Any:
    """In UTC, since Polars prints no seconds of an offset."""
    in_utc = _with_times_as(series.dtype, lambda time: type(time)("ns", time.time_zone and "UTC"))
    return series.cast(in_utc).cast(_with_times_as(series.dtype, lambda _: str))


def _in_microseconds(polars_type: Any) -> Any:
    return _with_times_as(polars_type, lambda time: type(time)("us", time.time_zone))


def _with_times_as(polars_type: Any, replace: Callable[[Any], Any]) -> Any:
    def of_leaf(leaf: Any) -> Any:
        return replace(leaf) if type(leaf).__name__ == "Datetime" and leaf.time_unit == "ns" else leaf

    return _with_leaves(polars_type, of_leaf)


def _with_leaves(polars_type: Any, replace: Callable[[Any], Any]) -> Any:
    kind = type(polars_type)
    if hasattr(polars_type, "fields"):
        return kind({part.name: _with_leaves(part.dtype, replace) for part in polars_type.fields})
    if hasattr(polars_type, "inner"):
        size = [polars_type.size] if hasattr(polars_type, "size") else []
        return kind(_with_leaves(polars_type.inner, replace), *size)
    return replace(polars_type)


def typed_columns_of(frame: Any) -> dict[str, pa.Array]:
    """The columns of a Polars frame that hold no objects, with integers of 128 bits as text."""
    columns = {}
    for series in frame:
        plain = _with_leaves(series.dtype, lambda leaf: str if str(leaf).endswith("Int128") else leaf)
        if plain is not str and not is_beyond_arrow(plain):
            columns[series.name] = series.cast(plain).to_arrow()
    return columns


def has_text(arrow: pa.DataType) -> bool:
    return holds(arrow, lambda part: getattr(part, "value_type", part) in (*_TEXT, pa.string_view()))


def unnamed_data_in_index(frame: Any) -> str | None:
    """The type of an index level that has no name and holds something other than row numbers or a column's copy."""
    for at, name in enumerate(frame.index.names):
        if name is None and len(frame):
            level = frame.index.get_level_values(at)
            is_copy = (level.equals(type(level)(column)) for _, column in frame.items() if column.dtype == level.dtype)
            if level.inferred_type != "integer" and not any(is_copy):
                return str(level.inferred_type)
    return None


def with_named_index(frame: Any) -> Any:
    """A pandas frame's named index is a column, and an unnamed one is left out."""
    levels = [name for name in frame.index.names if name is not None]
    if not levels:
        return frame
    flat = frame.reset_index(levels)
    for name in levels:
        if (exact := _exact_level(frame.index, name)) is not None:
            flat[name] = type(flat[name])(exact, index=flat.index, dtype=object)
    return flat


def named_levels_of(rows: Any) -> dict[str, Any]:
    """The named levels of a pandas Series' index, each as a Series, but for those of a kind that no column holds."""
    pandas = if_imported("pandas")
    if pandas is None or not isinstance(rows, pandas.Series):
        return {}
    names, kinds = list(rows.index.names), (pandas.Period, pandas.Interval, datetime.timedelta, datetime.time)
    repeats = [at for at, name in enumerate(names) if name is not None and name in names[:at]]
    index = rows.index.set_names([None if at in repeats else name for at, name in enumerate(names)])
    return {
        str(name): level
        for name, level in with_named_index(pandas.DataFrame(index=index)).items()
        if not any(isinstance(value, kinds) for value in level.dropna().iloc[:1])
    }


def unlike_namesakes(table: pa.Table) -> dict[str, str]:
    """pandas stores an index level that has a column's name as if it had none. These are those with other values."""
    stored = [name for name in table.column_names if name.startswith("__index_level_")]
    try:
        noted = {each["field_name"]: each["name"] for each in table.schema.pandas_metadata["columns"]} if stored else {}
    except (ValueError, KeyError, TypeError):
        return {}
    unlike = {}
    for level in stored:
        name = noted.get(level)
        if isinstance(name, str) and table.column_names.count(name) == table.column_names.count(level) == 1:
            with suppress(pa.ArrowException):
                if table[name].cast(table[level].type).equals(table[level]):
                    continue
            unlike[level] = name
    return unlike


def noted_ranges(schema: pa.Schema) -> list[str]:
    """The named index levels of which pandas has left Arrow only a start and a step."""
    note = json.loads((schema.metadata or {}).get(b"pandas") or "{}")
    levels = note.get("index_columns") if isinstance(note, dict) else None
    if not isinstance(levels, list):
        return []
    return [str(level["name"]) for level in levels if isinstance(level, dict) and level.get("name") is not None]


def _exact_level(index: Any, name: Any) -> list[Any] | None:
    """The values of a level for which pandas would guess a type, such as floats for integers beside a missing one."""
    if not hasattr(index, "levels"):
        return list(index) if index.dtype == object else None
    at = index.names.index(name)
    level, codes = index.levels[at], index.codes[at]
    if level.dtype != object and not (level.dtype.kind in "iu" and (codes < 0).any()):
        return None
    values = [*level.tolist(), None]
    return [values[code] for code in codes]


def sliceable(table: pa.Table) -> pa.Table | None:
    """Without views and dictionaries, all of which would travel with every slice. None if a node cannot read it."""
    try:
        types = [_sliceable_type(arrow) for arrow in table.schema.types]
        if types == table.schema.types:
            return table
        columns = [
            pa.chunked_array([_relaid(chunk, arrow) for chunk in column.chunks], arrow)
            for column, arrow in zip(table.columns, types, strict=True)
        ]
        return pa.Table.from_arrays(columns, table.column_names)
    except NotImplementedError:
        return None


def _relaid(array: pa.Array, arrow: pa.DataType) -> pa.Array:
    if pa.types.is_dictionary(array.type):
        return _relaid(array.dictionary, arrow).take(array.indices)
    if array.type == arrow:
        return array
    if isinstance(array, pa.ExtensionArray):
        return _relaid(array.storage, arrow)
    # Past 2 GiB, Arrow decodes a dictionary of ordinary strings into a corrupt array, and does not say so.
    return array.cast(_sliceable_type(array.type, keep_dictionaries=True)).cast(arrow)


def with_nanoseconds_as_text(table: pa.Table) -> pa.Table:
    """A node would drop them from Arrow, and refuses the row that has them in text. The table must be sliceable."""
    for at, column in enumerate(table.columns):
        if holds(column.type, _is_refused):
            continue
        coarse = _with_nanosecond_times_as(column.type, lambda time: pa.timestamp("us", time.tz))
        try:
            column.cast(coarse, safe=True)
        except pa.ArrowInvalid:
            in_utc = _with_nanosecond_times_as(column.type, lambda time: pa.timestamp("ns", time.tz and "UTC"))
            text = column.cast(in_utc).cast(_with_nanosecond_times_as(column.type, lambda _: pa.string()))
            table = table.set_column(at, table.column_names[at], text)
    return table


def _with_nanosecond_times_as(arrow: pa.DataType, replace: Callable[[pa.DataType], pa.DataType]) -> pa.DataType:
    return _sliceable_type(arrow, lambda leaf: replace(leaf) if _is_nanosecond_time(leaf) else leaf)


def _is_nanosecond_time(arrow: pa.DataType) -> bool:
    return bool(pa.types.is_timestamp(arrow) and arrow.unit == "ns")


def _is_refused(arrow: pa.DataType) -> bool:
    """A node refuses such a column whatever it holds."""
    return bool(pa.types.is_run_end_encoded(arrow) or pa.types.is_union(arrow))


def holds(arrow: pa.DataType, is_kind: Callable[[pa.DataType], bool]) -> bool:
    if isinstance(arrow, pa.BaseExtensionType):
        return holds(arrow.storage_type, is_kind)
    return is_kind(arrow) or any(holds(arrow.field(at).type, is_kind) for at in range(arrow.num_fields))


def _without_view(arrow: pa.DataType) -> pa.DataType:
    return _WITHOUT_VIEWS.get(arrow, arrow)


def _sliceable_type(
    arrow: pa.DataType, of_leaf: Callable[[pa.DataType], pa.DataType] = _without_view, keep_dictionaries: bool = False
) -> pa.DataType:
    if isinstance(arrow, pa.BaseExtensionType):
        is_plain = holds(arrow.storage_type, lambda part: _is_nanosecond_time(part) or pa.types.is_dictionary(part))
        return _sliceable_type(arrow.storage_type, of_leaf, keep_dictionaries) if is_plain else arrow
    if pa.types.is_dictionary(arrow):
        values = _sliceable_type(arrow.value_type, lambda leaf: _LARGE.get(leaf, of_leaf(leaf)), keep_dictionaries)
        return pa.dictionary(arrow.index_type, values) if keep_dictionaries else values
    if isinstance(arrow, pa.ListViewType | pa.LargeListViewType) or (
        pa.types.is_decimal(arrow) and not 0 <= arrow.scale <= arrow.precision <= 38
    ):
        raise NotImplementedError
    if not arrow.num_fields:
        return of_leaf(arrow)
    given = [arrow.field(at) for at in range(arrow.num_fields)]
    fields = [field.with_type(_sliceable_type(field.type, of_leaf, keep_dictionaries)) for field in given]
    if fields == given:
        return arrow
    if pa.types.is_map(arrow):
        return pa.map_(*fields[0].type)
    return pa.struct(fields) if pa.types.is_struct(arrow) else pa.large_list(fields[0])


def as_table(table: pa.Table, schema: pa.Schema) -> pa.Table | None:
    """The rows in the table's schema, if that is only a matter of layout and a node would surely take them."""
    try:
        if table.schema != schema:
            given = dict(zip(table.column_names, table.columns, strict=True))
            if not 0 < len(given) == table.num_columns or not given.keys() <= set(schema.names):
                return None
            columns = [_as_column(given.get(field.name), field, table.num_rows) for field in schema]
            table = pa.Table.from_arrays(columns, schema=schema)
        fields = zip(table.columns, schema, strict=True)
        return table if all(_is_valid(chunk, field) for column, field in fields for chunk in column.chunks) else None
    except (pa.ArrowException, TypeError):
        return None


def _as_column(column: pa.ChunkedArray | None, field: pa.Field, length: int) -> pa.Array | pa.ChunkedArray:
    if column is None and not field.nullable:
        raise TypeError
    if column is None or column.null_count == length:
        return pa.nulls(length, field.type)
    if column.type == field.type:
        return column
    if not _differ_in_layout(column.type, field.type):
        raise TypeError
    return column.cast(field.type, safe=True)


def _differ_in_layout(given: pa.DataType, wanted: pa.DataType) -> bool:
    """Between such types, Arrow's safe cast keeps each value or raises."""
    if pa.types.is_timestamp(given) and pa.types.is_timestamp(wanted):
        return (given.tz is None) == (wanted.tz is None)
    if pa.types.is_decimal128(given) and pa.types.is_decimal128(wanted):
        return bool(given.scale == wanted.scale)
    if pa.types.is_list(wanted) and (pa.types.is_list(given) or pa.types.is_large_list(given)):
        return _differ_in_layout(given.value_type, wanted.value_type)
    if pa.types.is_struct(given) and pa.types.is_struct(wanted):
        return given.names == wanted.names and all(
            _differ_in_layout(a.type, b.type) for a, b in zip(given, wanted, strict=True)
        )
    return (
        given == wanted
        or (pa.types.is_integer(given) and pa.types.is_integer(wanted))
        or any(given in layouts and wanted in layouts for layouts in (_TEXT, _BYTES))
    )


def _is_valid(array: pa.Array, field: pa.Field, nulls_of_parent: int = 0) -> bool:
    arrow = field.type
    if not field.nullable and array.null_count > nulls_of_parent:
        return False
    if array.null_count == len(array):
        return True
    if pa.types.is_struct(arrow):
        return all(_is_valid(child, part, array.null_count) for child, part in zip(array.flatten(), arrow, strict=True))
    if pa.types.is_list(arrow):
        return _is_valid(array.flatten(), arrow.value_field)
    if pa.types.is_temporal(arrow):
        unit = _MICROS_A_DAY if pa.types.is_timestamp(arrow) else 1
        return all(_FIRST_DAY <= end.value // unit <= _LAST_DAY for end in pc.min_max(array).values())
    if pa.types.is_string(arrow) or pa.types.is_decimal(arrow):
        array.validate(full=True)
    # Whether two keys are the same is for a node to say.
    return not pa.types.is_map(arrow)
