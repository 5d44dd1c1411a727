"""Decodes a table's Parquet files into a scan's columns. Fields are found by id, at every depth."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Self

import pyarrow as pa

from .._net._protocol import Message
from ._pages import chunks_of

# A smaller file is decoded before threads could share it.
_THREADED_BYTES = 256 << 10


@dataclass(frozen=True)
class Wanted:
    """A field of the scan's schema."""

    id: bytes
    field: pa.Field
    children: Sequence["Wanted"]

    @classmethod
    def columns(cls, iceberg: Message, arrow: pa.Schema) -> list[Self]:
        """Iceberg's JSON has the ids, which Arrow's schema lacks."""
        return cls._within(iceberg, list(arrow))

    @classmethod
    def _within(cls, kind: Message | str, fields: list[pa.Field]) -> list[Self]:
        if isinstance(kind, str):
            return []
        if kind["type"] == "struct":
            parts = [(field["id"], field["type"]) for field in kind["fields"]]
        else:
            parts = [(kind[f"{name}-id"], kind[name]) for name in ("element", "key", "value") if name in kind]
        return [
            cls(b"%d" % id, field, cls._within(inner, _fields_in(field.type)))
            for (id, inner), field in zip(parts, fields, strict=True)
        ]


def open_file(file: Any) -> Any:
    """Given only the file's end, it still has the footer."""
    import pyarrow.parquet as pq

    return pq.ParquetFile(pa.BufferReader(file), pre_buffer=False, page_checksum_verification=True)


def decode(file: Any, columns: Sequence[Wanted], schema: pa.Schema, *, from_store: bool) -> list[pa.RecordBatch]:
    opened, data = open_file(file), memoryview(file).cast("B")
    for chunk in chunks_of(opened.metadata):
        if not chunk.is_sound(pages := data[chunk.start : chunk.stop], checksums=False):
            raise pa.ArrowInvalid("a page's header disagrees with the footer")
        if from_store and chunk.has_two_readings(pages):
            raise pa.ArrowInvalid("only a node can check this file's pages")
    stored = opened.read(use_threads=len(file) > _THREADED_BYTES)
    fields = list(stored.schema)
    return [
        pa.RecordBatch.from_arrays(_pick(columns, fields, _without_offsets(batch), batch.num_rows), schema=schema)
        for batch in stored.to_batches()
    ]


def fit_in_order(batch: pa.RecordBatch, columns: Sequence[Wanted], schema: pa.Schema) -> pa.RecordBatch:
    """For a batch whose fields `begin_with` these. Arrow's cast would refuse the fields of a struct that is null."""
    return pa.RecordBatch.from_arrays(_pick_in_order(columns, [], _without_offsets(batch), len(batch)), schema=schema)


def _without_offsets(batch: pa.RecordBatch) -> list[pa.Array]:
    """A column is sliced if another was read in more chunks."""
    return [pa.concat_arrays([column]) if column.offset else column for column in batch.columns]


def are_stored_as(wanted: Sequence[Wanted], stored: Sequence[pa.Field]) -> bool:
    """Whether a reader that goes by names would find just these fields, in these types."""
    by_id = {_id_of(field): field for field in stored}
    return len(wanted) == len(stored) and all(
        (field := by_id.get(each.id)) is not None
        and field.name == each.field.name
        and (are_stored_as(each.children, _fields_in(field.type)) if each.children else field.type == each.field.type)
        for each in wanted
    )


def begin_with(later: Sequence[Wanted], first: Sequence[Wanted]) -> bool:
    """Whether no field has been renamed or dropped."""
    return len(first) <= len(later) and all(
        (now.id, now.field.name) == (then.id, then.field.name) and begin_with(now.children, then.children)
        for now, then in zip(later, first, strict=False)
    )


def _id_of(field: pa.Field) -> bytes | None:
    return (field.metadata or {}).get(b"PARQUET:field_id")


def _fields_in(arrow: pa.DataType) -> list[pa.Field]:
    if pa.types.is_map(arrow):
        return [arrow.key_field, arrow.item_field]
    return [arrow.field(at) for at in range(arrow.num_fields)]


def _pick(wanted: Sequence[Wanted], fields: list[pa.Field], arrays: list[pa.Array], length: int) -> list[pa.Array]:
    by_id = {_id_of(field): array for field, array in zip(fields, arrays, strict=True)}
    found = (by_id[each.id] if each.id in by_id else pa.nulls(length, each.field.type) for each in wanted)
    return [_fit(each, array, _pick) for each, array in zip(wanted, found, strict=True)]


def _pick_in_order(wanted: Sequence[Wanted], _: list[pa.Field], arrays: list[pa.Array], __: int) -> list[pa.Array]:
    return [_fit(each, array, _pick_in_order) for each, array in zip(wanted, arrays, strict=False)]


def _fit(wanted: Wanted, array: pa.Array, pick: Callable[..., list[pa.Array]]) -> pa.Array:
    """The array is new, so neither it nor any inside it has an offset."""
    kind, fields, children = wanted.field.type, _fields_in(array.type), None
    # A file has nulls for the required fields of a null struct. Arrow's writers refuse those, so they become zeros.
    hidden_nulls = array.null_count and not wanted.field.nullable
    if not wanted.children:
        array = array if array.type == kind else array.cast(kind)
        if not hidden_nulls:
            return array
        if isinstance(array, pa.ExtensionArray):
            return kind.wrap_array(pa.Array.from_buffers(kind.storage_type, len(array), [None, array.buffers()[1]]))
    elif pa.types.is_list(kind):
        children = pick(wanted.children, fields, [array.values], len(array.values))
    else:
        struct = array.values if pa.types.is_map(kind) else array
        children = pick(wanted.children, fields, [struct.field(at) for at in range(len(fields))], len(struct))
        if pa.types.is_map(kind):
            children = [pa.Array.from_buffers(kind.field(0).type, len(struct), [None], children=children)]
    validity, *others = array.buffers()[: kind.num_buffers]
    return pa.Array.from_buffers(kind, len(array), [None if hidden_nulls else validity, *others], children=children)
