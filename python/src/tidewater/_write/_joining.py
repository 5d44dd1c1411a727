"""Makes one batch of several that are encoded already."""

from collections.abc import Sequence

import pyarrow as pa

from .._values._batches import Batch, stream_of
from .._values._native import varints


def can_join(first: Batch, later: Batch) -> bool:
    if first.schema is None or later.length == 0:
        return later.length == 0
    alike = later.format == first.format and later.schema_id == first.schema_id
    return alike and (later.schema is first.schema or later.schema == first.schema)


def join(batches: Sequence[Batch]) -> Batch:
    """The rows, in order, of batches that can all join the first."""
    first, parts = batches[0], [batch for batch in batches if batch.length]
    if len(parts) <= 1:
        return parts[0] if parts else first
    length = sum(part.length for part in parts)
    if first.format == "arrow":
        whole = pa.concat_tables(pa.ipc.open_stream(part.rows).read_all() for part in parts)
        return first._replace(rows=stream_of(whole), length=length)
    if first.source is not None and len(sources := [part.source for part in parts if part.source]) == len(parts):
        rows = [row for source in sources for row in source.rows]
        return first._replace(rows=first.source.encode(rows), length=length, source=None)
    assert first.schema is not None
    columns = [_Column(field) for field in first.schema]
    for part in parts:
        encoded = bytes(part.rows)
        _, at = _sum_of_varints(encoded, 0, 1)
        for column in columns:
            at = column.take(encoded, at, part.length)
    joined = varints([length]) + b"".join(column.encoded() for column in columns)
    return first._replace(rows=joined, length=length, source=None)


class _Column:
    """Gathers one column of the native encoding from batch after batch."""

    def __init__(self, field: pa.Field) -> None:
        arrow = field.type
        self._nullable: bool = field.nullable
        self._is_struct: bool = pa.types.is_struct(arrow)
        self._width = _width_of(arrow)
        if pa.types.is_map(arrow):
            self._parts = [_Column(arrow.key_field), _Column(arrow.item_field)]
        else:
            self._parts = [_Column(arrow.field(at)) for at in range(arrow.num_fields)]
        self._slots = self._null_bits = 0
        self._lengths: list[bytes] = []
        self._values: list[bytes] = []

    def take(self, encoded: bytes, at: int, slots: int, parent_has_bitmap: bool = False) -> int:
        """Returns where the column ends."""
        present, has_bitmap = slots, False
        if self._nullable or parent_has_bitmap:
            has_bitmap, at = encoded[at] == 1, at + 1
        if has_bitmap:
            start, at = at, at + (slots + 7) // 8
            bits = int.from_bytes(encoded[start:at], "little")
            self._null_bits |= bits << self._slots
            present -= bits.bit_count()
        self._slots += slots
        if self._is_struct:
            for part in self._parts:
                at = part.take(encoded, at, slots, has_bitmap)
            return at
        if self._width:
            size = present * self._width
        else:
            start, (size, at) = at, _sum_of_varints(encoded, at, present)
            self._lengths.append(encoded[start:at])
        if not self._parts:
            self._values.append(encoded[at : at + size])
            return at + size
        for part in self._parts:
            at = part.take(encoded, at, size)
        return at

    def encoded(self) -> bytes:
        if self._null_bits:
            nulls = b"\1" + self._null_bits.to_bytes((self._slots + 7) // 8, "little")
        else:
            nulls = b"\0" if self._nullable else b""
        return b"".join([nulls, *self._lengths, *self._values, *(part.encoded() for part in self._parts)])


def _width_of(arrow: pa.DataType) -> int:
    """The bytes of each value, or 0 if they vary. This client sends every float as a double."""
    if arrow == pa.uuid():
        return 16
    if pa.types.is_decimal(arrow):
        return 8 if arrow.precision <= 18 else 16
    if pa.types.is_floating(arrow):
        return 8
    return 0 if arrow.num_fields or arrow in (pa.string(), pa.binary()) else int(arrow.bit_width + 7) // 8


def _sum_of_varints(encoded: bytes, at: int, count: int) -> tuple[int, int]:
    """And where they end."""
    if (small := encoded[at : at + count]).isascii():
        return sum(small), at + count
    total = shift = 0
    while count:
        byte, at = encoded[at], at + 1
        total += (byte & 0x7F) << shift
        shift, count = (shift + 7, count) if byte >= 0x80 else (0, count - 1)
    return total, at
