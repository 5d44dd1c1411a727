"""Checks the pages of data files. No checksum covers their headers, so those are held against the footer."""

import zlib
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

_STOP, _INT32, _STRUCT = 0, 5, 12
_DATA_PAGE, _DICTIONARY_PAGE = 0, 2
_PLAIN, _RLE, _RLE_DICTIONARY = 0, 3, 8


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
            return len(indexed) < 2 or self._is_one_run(*indexed[-1])
        except (IndexError, ValueError):
            return False

    def _is_one_run(self, stored: memoryview, size: int) -> bool:
        """Tidewater writes a page's indexes as a single run, which fills the page."""
        body, at = memoryview(pa.decompress(stored, size, "zstd")).cast("B"), 0
        for _ in range(self.levels):
            at += 4 + int.from_bytes(body[at : at + 4], "little")
        bits = body[at]
        run, at = _varint(body, at + 1)
        return len(body) - at == ((run >> 1) * bits if run & 1 else (bits + 7) // 8)


def chunks_of(footer: Any) -> list[Chunk]:
    chunks = []
    for group in map(footer.row_group, range(footer.num_row_groups)):
        for at in range(group.num_columns):
            column, leaf = group.column(at), footer.schema.column(at)
            start = column.dictionary_page_offset or column.data_page_offset
            stop = start + column.total_compressed_size
            levels = bool(leaf.max_repetition_level) + bool(leaf.max_definition_level)
            count = (column.metadata or {}).get(b"tidewater.indexed-pages")
            indexed = None if count is None else int(count)
            chunks.append(Chunk(start, stop, column.num_values, column.has_dictionary_page, levels, indexed))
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
