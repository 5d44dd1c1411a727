"""Checks the pages of data files. No checksum covers their headers, so those are held against the footer."""

import zlib
from dataclasses import dataclass
from typing import Any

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

    def is_sound(self, pages: memoryview, *, checksums: bool) -> bool:
        encodings = (_PLAIN, _RLE_DICTIONARY) if self.has_dictionary else (_PLAIN,)
        at = slots = 0
        try:
            while at < len(pages):
                (kind, _, length, checksum, count, encoding, *levels), at = _header(pages, at)
                if length < 0 or (checksums and zlib.crc32(pages[at : at + length]) != checksum % 2**32):
                    return False
                if kind != _DICTIONARY_PAGE:
                    if kind != _DATA_PAGE or encoding not in encodings or levels != [_RLE, _RLE]:
                        return False
                    slots += count
                at += length
        except (IndexError, ValueError):
            return False
        return at == len(pages) and slots == self.slots


def chunks_of(footer: Any) -> list[Chunk]:
    chunks = []
    for group in map(footer.row_group, range(footer.num_row_groups)):
        for column in map(group.column, range(group.num_columns)):
            start = column.dictionary_page_offset or column.data_page_offset
            stop = start + column.total_compressed_size
            chunks.append(Chunk(start, stop, column.num_values, column.has_dictionary_page))
    return chunks


def _header(chunk: memoryview, at: int) -> tuple[list[int], int]:
    """Its numbers, and its end. In Thrift's compact encoding, Tidewater's headers are only structs of integers."""
    numbers, depth = [], 1
    while depth:
        kind, at = chunk[at] & 0x0F, at + 1
        if kind in (_STOP, _STRUCT):
            depth += 1 if kind == _STRUCT else -1
        elif kind == _INT32:
            value = 0
            for shift in range(0, 35, 7):
                value, at = value | (chunk[at] & 0x7F) << shift, at + 1
                if chunk[at - 1] < 0x80:
                    break
            numbers.append(value >> 1 ^ -(value & 1))
        else:
            raise ValueError("a page's header is malformed")
    return numbers, at
