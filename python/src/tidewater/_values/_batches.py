"""Cuts rows into batches of a size that a node takes."""

from collections.abc import Callable, Iterator
from math import ceil
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from .._errors import ErrorCode, TidewaterError

MAX_BATCH_BYTES = 32 << 20
PART_BYTES = 4 << 20

# A boolean or a null is a bit here, and far more in a node's memory.
_LEAST_BYTES_OF_A_VALUE = 4

# What a node counts for each value that it decodes, and what it allows one batch.
_DECODED_BYTES_OF_A_VALUE = 9
_MOST_DECODED_BYTES = 128 << 20

_VARIABLE = (pa.string(), pa.binary())


class Source(NamedTuple):
    """A private copy of a small batch's rows. Encoding many of them together is quicker than joining their bytes."""

    rows: list[dict[str, Any]]
    encode: Callable[[list[dict[str, Any]]], bytes]


class Batch(NamedTuple):
    rows: bytes | memoryview
    length: int
    format: str = "arrow"
    # Without one, it cannot be joined with others.
    schema: pa.Schema | None = None
    # Without one, it is in the schema that its stream was opened in.
    schema_id: int | None = None
    source: Source | None = None


def encode(rows: pa.Table, *, divisible: bool) -> Iterator[Batch]:
    """Arrow IPC streams. All are known to be within the limit before the first is given.

    There is one stream, unless the rows are divisible and too many for a batch.
    """
    small = _is_small(rows)
    if small or not divisible:
        whole = stream_of(rows)
        check_size(len(whole) if small else _size_at_a_node(rows, whole), rows.num_rows)
        return iter([Batch(whole, rows.num_rows, schema=rows.schema)])
    if rows.nbytes <= MAX_BATCH_BYTES and _size_at_a_node(rows, whole := stream_of(rows)) <= MAX_BATCH_BYTES:
        return iter([Batch(whole, rows.num_rows)])
    parts = list(divide(rows))
    for part in parts:
        if part.num_rows == 1:
            check_size(_size_at_a_node(part, stream_of(part)), 1)
    return (Batch(stream_of(part), part.num_rows) for part in parts)


def _size_at_a_node(rows: pa.Table, encoded: memoryview) -> int:
    """A node stores a boolean as a byte. Its limit on memory is scaled here to that on a batch's bytes."""
    arrays = [part for column in rows.columns for chunk in column.chunks for part in _with_parts(chunk)]
    stored = len(encoded) + sum(len(array) * 7 // 8 for array in arrays if pa.types.is_boolean(array.type))
    text = sum(pc.sum(pc.binary_length(array)).as_py() or 0 for array in arrays if array.type in _VARIABLE)
    decoded = len(encoded) + text + _DECODED_BYTES_OF_A_VALUE * sum(map(len, arrays))
    return int(max(stored, decoded * MAX_BATCH_BYTES // _MOST_DECODED_BYTES))


def _with_parts(array: pa.Array) -> Iterator[pa.Array]:
    """The array, and every array of values inside it."""
    yield array
    if isinstance(array, pa.StructArray):
        parts = [array.field(at) for at in range(array.type.num_fields)]
    elif isinstance(array, pa.MapArray) and len(array):
        start, end = array.offsets[0].as_py(), array.offsets[-1].as_py()
        parts = [array.keys[start:end], array.items[start:end]]
    elif isinstance(array, pa.ListArray | pa.LargeListArray | pa.FixedSizeListArray) and array.null_count < len(array):
        # Arrow cannot flatten only nulls if the elements hold a uuid.
        parts = [array.flatten()]
    else:
        parts = []
    for part in parts:
        yield from _with_parts(part)


def check_size(size: int, rows: int) -> None:
    if size > MAX_BATCH_BYTES:
        what = "a row" if rows == 1 else "a batch that is stored with a cursor"
        advice = "" if rows == 1 else ": append fewer rows at a time"
        raise TidewaterError(ErrorCode.LIMIT_EXCEEDED, f"{what} may have 32 MiB, and this one has {size} bytes{advice}")


def divide(rows: pa.Table) -> Iterator[pa.Table]:
    """Each slice is measured again, since rows may be of very uneven size."""
    size = 0 if rows.num_rows <= 1 or _is_small(rows) else max(rows.nbytes, least_bytes(rows))
    if size <= PART_BYTES:
        yield rows
        return
    # A tenth is left spare, or half of the slices would be just too large.
    step = ceil(rows.num_rows / ceil(1.1 * size / PART_BYTES))
    for start in range(0, rows.num_rows, step):
        yield from divide(rows.slice(start, step))


def _is_small(rows: pa.Table) -> bool:
    """Far quicker than `nbytes`, but it counts the whole of whatever the rows are a slice of."""
    return bool(rows.get_total_buffer_size() <= PART_BYTES) and least_bytes(rows) <= PART_BYTES


def least_bytes(rows: pa.Table) -> int:
    nested = [rows.column(at) for at, arrow in enumerate(rows.schema.types) if arrow.num_fields]
    values = rows.num_rows * (rows.num_columns - len(nested))
    values += sum(len(part) for column in nested for chunk in column.chunks for part in _with_parts(chunk))
    return int(values * _LEAST_BYTES_OF_A_VALUE)


def stream_of(rows: pa.Table) -> memoryview:
    """It is measured first, because a buffer that grows takes several times as long to fill."""
    whole, measure = rows.combine_chunks(), pa.MockOutputStream()
    _write(whole, measure)
    buffer = pa.allocate_buffer(measure.size())
    _write(whole, pa.FixedSizeBufferWriter(buffer))
    return memoryview(buffer).cast("B")


def _write(rows: pa.Table, sink: pa.NativeFile) -> None:
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows)
