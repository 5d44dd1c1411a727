"""Turns whatever a job appends into a batch that a node will accept.

Bad rows must be found before a batch gets its offset: renumbering the batches behind a refused one would give one
offset two meanings, and a late copy of the first could then be stored.
"""

import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, Protocol, TypeAlias

import pyarrow as pa

from ._columns import MisfitError, conform, match_names, within
from ._errors import ErrorCode, TidewaterError
from ._objects import from_python

MAX_BATCH_BYTES = 32 << 20
_PART_BYTES = 4 << 20
_END_MARKER_BYTES = 8


class ArrowStream(Protocol):
    """An Arrow table or record batch, a pandas or Polars frame, or anything else that exports Arrow."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Rows: TypeAlias = ArrowStream | Iterable[Mapping[str, Any]]
OnRejected: TypeAlias = Callable[[Mapping[str, Any], TidewaterError], None]


@dataclass(frozen=True)
class _Input:
    """Rows that can be converted a range at a time. `typed` means that all rows have the same columns and types."""

    length: int
    convert: Callable[[int, int], pa.Array]
    row: Callable[[int], Mapping[str, Any]]
    typed: bool


def encode(
    rows: Rows, schema: pa.Schema, on_rejected: OnRejected | None, *, divisible: bool
) -> Iterator[tuple[bytes, int]]:
    """Arrow IPC streams in the table's own schema, each with its count of rows. All rows are checked before the first.

    There is one stream, unless the rows are divisible and too many for a batch.
    """
    whole = fit(rows, schema, on_rejected)
    if whole.get_total_buffer_size() <= _PART_BYTES:
        return iter([(_stream_of(whole), whole.num_rows)])
    framing: int = schema.serialize().size + _END_MARKER_BYTES

    def size(batch: pa.RecordBatch) -> int:
        return framing + int(pa.ipc.get_record_batch_size(batch))

    def divide(batch: pa.RecordBatch, most: int) -> list[pa.RecordBatch]:
        if divisible and batch.num_rows > 1 and size(batch) > most:
            half = batch.num_rows // 2
            return divide(batch[:half], _PART_BYTES) + divide(batch[half:], _PART_BYTES)
        if size(batch) > MAX_BATCH_BYTES:
            what = "a row" if batch.num_rows == 1 else "a batch that is stored with a cursor"
            advice = "" if batch.num_rows == 1 else ": append fewer rows at a time"
            message = f"{what} may have 32 MiB, and this one has {size(batch)} bytes{advice}"
            raise TidewaterError(ErrorCode.LIMIT_EXCEEDED, message)
        return [batch]

    return ((_stream_of(part), part.num_rows) for part in divide(whole, MAX_BATCH_BYTES))


def _stream_of(batch: pa.RecordBatch) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, batch.schema) as writer:
        writer.write_batch(batch)
    encoded: bytes = sink.getvalue().to_pybytes()
    return encoded


def fit(rows: Rows, schema: pa.Schema, on_rejected: OnRejected | None) -> pa.RecordBatch:
    target = pa.struct(schema)
    source = _input_of(rows, target)
    parts = list(_good_parts(source, target, 0, source.length, on_rejected))
    return pa.RecordBatch.from_struct_array(pa.concat_arrays(parts) if parts else pa.nulls(0, target))


def schema_of(like: Any) -> pa.Schema:
    """The columns of a frame or table, or of anything that `pyarrow.schema` takes."""
    if _is_pandas(like):
        return pa.Schema.from_pandas(_with_named_index(like), preserve_index=False)
    if hasattr(like, "__arrow_c_stream__"):
        return pa.RecordBatchReader.from_stream(like).schema
    if isinstance(like, str):
        raise TypeError('a schema is a pyarrow.Schema, a frame, or a dict such as {"id": "int64", "url": "string"}')
    return pa.schema(like)


def _good_parts(
    source: _Input, target: pa.StructType, start: int, end: int, on_rejected: OnRejected | None
) -> Iterator[pa.Array]:
    """Halves a range that does not convert until the rows at fault stand alone."""
    if start == end:
        return
    try:
        yield conform(source.convert(start, end), target)
        return
    except MisfitError as misfit:
        if misfit.whole_column and source.typed:
            raise TidewaterError(ErrorCode.BAD_ROWS, misfit.describe()) from None
        error = TidewaterError(ErrorCode.BAD_ROWS, misfit.describe(f"row {start + 1}"))
    if end - start > 1:
        middle = (start + end) // 2
        yield from _good_parts(source, target, start, middle, on_rejected)
        yield from _good_parts(source, target, middle, end, on_rejected)
    elif on_rejected is None:
        raise error
    else:
        on_rejected(source.row(start), error)


def _input_of(rows: Any, target: pa.StructType) -> _Input:
    if _is_pandas(rows):
        return _pandas_input(rows, target)
    if hasattr(rows, "__arrow_c_stream__"):
        return _arrow_input(pa.table(rows), target)
    if hasattr(rows, "collect"):
        raise TypeError("append takes rows, not a query: collect() it first")
    if isinstance(rows, Mapping | str | bytes):
        raise TypeError("append takes a table, a frame or a list of dicts: write [row], or pyarrow.table(columns)")
    # None would be a null row, which a table cannot hold.
    listed: list[Any] = [() if row is None else row for row in rows]
    return _Input(len(listed), lambda start, end: from_python(listed[start:end], target), listed.__getitem__, False)


def _arrow_input(table: pa.Table, target: pa.StructType) -> _Input:
    def convert(start: int, end: int) -> pa.Array:
        return _contiguous(table[start:end].to_struct_array(), target)

    def row(index: int) -> Mapping[str, Any]:
        return {name: _shown(column[index]) for name, column in zip(table.column_names, table.columns, strict=True)}

    return _Input(table.num_rows, convert, row, True)


def _shown(scalar: pa.Scalar) -> Any:
    try:
        return scalar.as_py()
    except (ValueError, OverflowError):
        return scalar


def _is_pandas(rows: Any) -> bool:
    pandas = sys.modules.get("pandas")
    return pandas is not None and isinstance(rows, pandas.DataFrame)


def _with_named_index(frame: Any) -> Any:
    """A named index is a column, and an unnamed one is left out."""
    levels = [name for name in frame.index.names if name is not None]
    return frame.reset_index(levels) if levels else frame


def _pandas_input(frame: Any, target: pa.StructType) -> _Input:
    frame = _with_named_index(frame)

    def convert(start: int, end: int) -> pa.Array:
        positions = match_names(list(frame.columns), target)
        if not positions:
            raise MisfitError("the frame has no columns", whole_column=True)
        columns = [_from_series(frame.iloc[start:end, at], target.field(name)) for name, at in positions.items()]
        return pa.StructArray.from_arrays(columns, names=list(positions))

    return _Input(len(frame), convert, lambda index: frame.iloc[index : index + 1].to_dict("records")[0], True)


def _from_series(series: Any, field: pa.Field) -> pa.Array:
    with within(field.name):
        if series.dtype != object:
            return _contiguous(pa.array(series), field.type)
        try:
            return from_python(series.where(series.notna(), None).tolist(), field.type)
        except MisfitError as misfit:
            # Each object has a class of its own, so the other rows may well fit.
            misfit.whole_column = False
            raise


def _contiguous(array: pa.Array | pa.ChunkedArray, target: pa.DataType) -> pa.Array:
    if not isinstance(array, pa.ChunkedArray):
        return array
    try:
        return array.combine_chunks()
    except pa.ArrowInvalid:
        # Each chunk may have its own dictionary, and Arrow cannot join them if they hold nulls or outgrow the index.
        return pa.concat_arrays([conform(chunk, target) for chunk in array.chunks])
