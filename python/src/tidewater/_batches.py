"""Cuts rows into batches of a size that a node takes."""

from collections.abc import Iterator

import pyarrow as pa

from ._errors import ErrorCode, TidewaterError

MAX_BATCH_BYTES = 32 << 20
PART_BYTES = 4 << 20

# A boolean or a null is a bit here, and far more in a node's memory.
_LEAST_BYTES_OF_A_VALUE = 4


def encode(rows: pa.Table, *, divisible: bool) -> Iterator[tuple[memoryview, int]]:
    """Arrow IPC streams, each with its count of rows. All are known to be within the limit before the first is given.

    There is one stream, unless the rows are divisible and too many for a batch.
    """
    if not divisible or _is_small(rows):
        whole = stream_of(rows)
        check_size(len(whole), rows.num_rows)
        return iter([(whole, rows.num_rows)])
    if rows.nbytes <= MAX_BATCH_BYTES and len(whole := stream_of(rows)) <= MAX_BATCH_BYTES:
        return iter([(whole, rows.num_rows)])
    parts = list(divide(rows))
    for part in parts:
        if part.num_rows == 1:
            check_size(len(stream_of(part)), 1)
    return ((stream_of(part), part.num_rows) for part in parts)


def check_size(size: int, rows: int) -> None:
    if size > MAX_BATCH_BYTES:
        what = "a row" if rows == 1 else "a batch that is stored with a cursor"
        advice = "" if rows == 1 else ": append fewer rows at a time"
        raise TidewaterError(ErrorCode.LIMIT_EXCEEDED, f"{what} may have 32 MiB, and this one has {size} bytes{advice}")


def divide(rows: pa.Table) -> Iterator[pa.Table]:
    """Halving copes with rows of very uneven size, which equal slices would not."""
    if rows.num_rows <= 1 or _is_small(rows) or (_has_few_values(rows) and rows.nbytes <= PART_BYTES):
        yield rows
    else:
        yield from divide(rows[: rows.num_rows // 2])
        yield from divide(rows[rows.num_rows // 2 :])


def _is_small(rows: pa.Table) -> bool:
    """Far quicker than `nbytes`, but it counts the whole of whatever the rows are a slice of."""
    return _has_few_values(rows) and bool(rows.get_total_buffer_size() <= PART_BYTES)


def _has_few_values(rows: pa.Table) -> bool:
    return bool(rows.num_rows * rows.num_columns * _LEAST_BYTES_OF_A_VALUE <= PART_BYTES)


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
