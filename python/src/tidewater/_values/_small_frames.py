"""Reads a frame of a few rows as dicts, which is far quicker than laying out each of its columns."""

from contextlib import suppress
from datetime import datetime
from typing import Any

import pyarrow as pa

from tidewater._optional import if_imported

from ._frames import is_frame_of

_MOST_ROWS = 16

# A value of these types means to a node just what its Python object does.
_ARROW_TYPES = frozenset(
    arrow.id
    for arrow in (
        *(pa.null(), pa.bool_(), pa.float32(), pa.float64(), pa.decimal128(1), pa.date32(), pa.timestamp("us")),
        *(pa.int8(), pa.int16(), pa.int32(), pa.int64(), pa.uint8(), pa.uint16(), pa.uint32(), pa.uint64()),
        *(pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary()),
    )
)
_POLARS_TYPES = frozenset({"Null", "Boolean", "Float32", "Float64", "Int32", "Int64", "String", "Binary", "Date"})


def as_dicts(rows: Any) -> list[dict[str, Any]] | None:
    """None unless it is a small frame of flat columns, in which nothing depends on how the frame holds it."""
    if isinstance(rows, pa.Table | pa.RecordBatch):
        read = _of_arrow
    elif is_frame_of("pandas", rows):
        read = _of_pandas
    elif is_frame_of("polars", rows):
        read = _of_polars
    else:
        return None
    with suppress(ValueError, OverflowError, LookupError, pa.ArrowNotImplementedError):
        if 0 < len(rows) <= _MOST_ROWS and (found := read(rows)) is not None:
            names, values = found
            return [dict(zip(names, row, strict=True)) for row in values] if 0 < len(names) == len(set(names)) else None
    return None


_Found = tuple[list[str], list[Any]] | None


def _of_arrow(frame: Any) -> _Found:
    schema = frame.schema
    # What pandas notes there may stand for a column.
    if schema.metadata or not all(arrow.id in _ARROW_TYPES for arrow in schema.types):
        return None
    return schema.names, list(zip(*(column.to_pylist() for column in frame.columns), strict=True))


def _of_pandas(frame: Any) -> _Found:
    if any(name is not None for name in frame.index.names) or frame.index.dtype.kind not in "iu":
        return None
    pandas = if_imported("pandas")
    # A sparse column gives its times as integers.
    if any(isinstance(dtype, pandas.SparseDtype) for dtype in frame.dtypes):
        return None
    timestamp = pandas.Timestamp
    rows = frame.to_numpy(object).tolist()
    for row in rows:
        for at, value in enumerate(row):
            kind = type(value)
            # Whether NaN is null depends on what holds it.
            if kind in (list, dict) or (kind is float and value != value):
                return None
            if kind is timestamp and not value.nanosecond:
                row[at] = datetime.fromisoformat((value.tz_convert("UTC") if value.tzinfo else value).isoformat())
    return frame.columns.tolist(), rows


def _of_polars(frame: Any) -> _Found:
    for dtype in frame.dtypes:
        kind = type(dtype).__name__
        if kind not in _POLARS_TYPES and not (
            kind == "Datetime" and dtype.time_unit != "ns" and dtype.time_zone in (None, "UTC")
        ):
            return None
    return frame.columns, frame.rows()
