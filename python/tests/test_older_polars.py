"""Polars 1.33 takes null maps for empty ones, knows no uuids, and exports some slices as broken Arrow."""

import ctypes
from typing import Any
from uuid import uuid4

import polars
import pyarrow as pa
import pytest

from tidewater import Client, TidewaterError

NODES = 1
TAGS = pa.map_(pa.string(), pa.string())


def test_a_null_map_stays_null(tw: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    table = tw.create_table(f"older.t{uuid4().hex}", {"tags": TAGS, "deep": pa.list_(pa.struct({"tags": TAGS}))}).name
    with tw.stream(table, "job") as out:
        out.append([{"tags": None, "deep": [{"tags": None}]}, {"tags": {"a": "b"}, "deep": None}])
    wanted, usual = tw.scan(table).to_polars(), polars.DataFrame

    def older(rows: pa.Table) -> Any:
        columns = [each.fill_null(pa.scalar([], TAGS)) if pa.types.is_map(each.type) else each for each in rows.columns]
        return usual(pa.table(columns, rows.column_names))

    monkeypatch.setattr(polars, "DataFrame", older)
    frame = tw.scan(table).to_polars()

    assert frame["tags"].null_count() == 1
    assert frame.to_dicts() == wanted.to_dicts()


def test_a_uuid_is_read_as_bytes(tw: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    columns = {"id": pa.uuid(), "deep": pa.list_(pa.struct({"id": pa.uuid()})), "by": pa.map_(pa.string(), pa.uuid())}
    table, key = tw.create_table(f"older.t{uuid4().hex}", columns).name, uuid4()
    with tw.stream(table, "job") as out:
        out.append([{"id": key, "deep": [{"id": key}, None], "by": {"a": key}}, {"id": None}])
    wanted, usual = tw.scan(table).to_polars(), polars.DataFrame

    def older(rows: pa.Table) -> Any:
        if "arrow.uuid" in str(rows.schema.types):
            raise polars.exceptions.ComputeError("cannot create series from Extension")
        return usual(rows)

    monkeypatch.setattr(polars, "DataFrame", older)
    frame = tw.scan(table).to_polars()

    assert frame["id"].drop_nulls().to_list() == [key.bytes]
    assert frame.to_dicts() == wanted.to_dicts()


def test_a_broken_slice_of_structs_is_refused(tw: Client) -> None:
    """Its offset lies beyond its field's values, and a cast of it would abort the process."""
    sound = pa.record_batch({"c": pa.array([{"text": "a"}] * 2, pa.struct({"text": pa.string_view()}))})
    # The words of the C interface's ArrowArray, of which the third is the offset and the seventh the children.
    exported = (ctypes.c_int64 * 10)()
    sound._export_to_c(ctypes.addressof(exported))
    (ctypes.c_int64 * 10).from_address(ctypes.c_int64.from_address(exported[6]).value)[2] = 10
    broken = pa.RecordBatch._import_from_c(ctypes.addressof(exported), sound.schema)
    table = tw.create_table(f"older.t{uuid4().hex}", {"c": pa.struct({"text": pa.string()})}).name

    with tw.stream(table, "job") as out, pytest.raises(TidewaterError, match=r'column "c".*upgrade'):
        out.append(pa.Table.from_batches([broken]))
