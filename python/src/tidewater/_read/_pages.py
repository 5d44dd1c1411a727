"""Checks the pages of data files. No checksum covers their headers, so those are held against the footer."""

import zlib
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

_STOP, _INT32, _STRUCT = 0, 5, 12
_DATA_PAGE, _DICTIONARY_PAGE = 0, 2
_PLAIN, _RLE, _RLE_DICTIONARY = 0, 3, 8
_INDEXED_PAGES = b"tidewater.indexed-pages"
_WIDTHS = {"INT32": 4, "FLOAT": 4, "INT64": 8, "DOUBLE": 8, "BYTE_ARRAY": 0}


@dataclass(frozen=True)
class Chunk:
    """What the footer says of one column's pages."""

    start: int
    stop: int
    slots: int
    has_dictionary: bool
    # How many kinds of level each page begins with.
    levels: int
    # How many pages hold indexes. A chunk of one page does not say, and nor does any of 0.3 and before.
    indexed_pages: int | None
    # The bytes of each plain value, or 0 if each has its own length.
    width: int

    def is_sound(self, pages: memoryview, *, checksums: bool) -> bool:
        """With a dictionary, one or more pages of indexes come before any plain ones."""
        allowed: tuple[int, ...] = (_RLE_DICTIONARY,) if self.has_dictionary else (_PLAIN,)
        at = slots = 0
        indexed = []
        try:
            while at < len(pages):
                (kind, size, length, checksum, count, encoding, *levels), at = _header(pages, at)
                if length < 0 or (checksums and zlib.crc32(pages[at : at + length]) != checksum % 2**32):
                    return False
                if kind != _DICTIONARY_PAGE:
                    if kind != _DATA_PAGE or encoding not in allowed or levels != [_RLE, _RLE]:
                        return False
                    allowed, slots = (encoding, _PLAIN), slots + count
                    if encoding == _RLE_DICTIONARY:
                        indexed.append((pages[at : at + length], size))
                at += length
            if at != len(pages) or slots != self.slots:
                return False
            if self.indexed_pages is not None:
                return len(indexed) == self.indexed_pages
            return len(indexed) < 2 or _run_that_fills(self._values_in(*indexed[-1])) is not None
        except (IndexError, ValueError):
            return False

    def has_two_readings(self, pages: memoryview) -> bool:
        """Whether a page of this sound chunk is valid both as indexes and as plain values, and the footer does not say.

        Only the checksum of the whole file then vouches for its header, and only a node checks that.
        """
        if self.indexed_pages is not None or not self.has_dictionary:
            return False
        at = indexed = 0
        data_pages = []
        while at < len(pages):
            (kind, size, length, _, _, encoding, *_), at = _header(pages, at)
            if kind == _DATA_PAGE:
                data_pages.append((pages[at : at + length], size))
                indexed += encoding == _RLE_DICTIONARY
            at += length
        # The first page always holds indexes, so only the last of those and the plain one after it are in doubt.
        return any(self._fits_both(self._values_in(*page)) for page in data_pages[max(1, indexed - 1) : indexed + 1])

    def _fits_both(self, values: memoryview) -> bool:
        counts = _run_that_fills(values)
        if counts is None:
            return False
        if self.width:
            return len(values) % self.width == 0 and len(values) // self.width in counts
        return int.from_bytes(values[:4], "little") <= len(values) - 4

    def _values_in(self, stored: memoryview, size: int) -> memoryview:
        body, at = memoryview(pa.decompress(stored, size, "zstd")).cast("B"), 0
        for _ in range(self.levels):
            at += 4 + int.from_bytes(body[at : at + 4], "little")
        return body[at:]


def _run_that_fills(values: memoryview) -> range | None:
    """How many indexes these bytes may hold, if they are a single run. Tidewater writes a page's indexes as one."""
    try:
        bits = values[0]
        header, at = _varint(values, 1)
    except IndexError:
        return None
    length = header >> 1
    if header & 1:
        return range(8 * length - 7, 8 * length + 1) if len(values) - at == length * bits else None
    return range(length, length + 1) if len(values) - at == (bits + 7) // 8 else None


def chunks_of(footer: Any) -> list[Chunk]:
    chunks = []
    for group in map(footer.row_group, range(footer.num_row_groups)):
        for at in range(group.num_columns):
            column, leaf = group.column(at), footer.schema.column(at)
            start = column.dictionary_page_offset or column.data_page_offset
            stop = start + column.total_compressed_size
            levels = bool(leaf.max_repetition_level) + bool(leaf.max_definition_level)
            count = (column.metadata or {}).get(_INDEXED_PAGES)
            indexed = None if count is None else int(count)
            width = _WIDTHS.get(leaf.physical_type, leaf.length)
            chunks.append(Chunk(start, stop, column.num_values, column.has_dictionary_page, levels, indexed, width))
    return chunks


def _varint(data: memoryview, at: int) -> tuple[int, int]:
    value = 0
    for shift in range(0, 35, 7):
        value, at = value | (data[at] & 0x7F) << shift, at + 1
        if data[at - 1] < 0x80:
            break
    return value, at


def _header(chunk: memoryview, at: int) -> tuple[list[int], int]:
    """Its numbers, and its end. In Thrift's compact encoding, Tidewater's headers are only structs of integers."""
    numbers, depth = [], 1
    while depth:
        kind, at = chunk[at] & 0x0F, at + 1
        if kind in (_STOP, _STRUCT):
            depth += 1 if kind == _STRUCT else -1
        elif kind == _INT32:
            value, at = _varint(chunk, at)
            numbers.append(value >> 1 ^ -(value & 1))
        else:
            raise ValueError("a page's header is malformed")
    return numbers, at
