"""Writes the Arrow fixtures beside this script: the same three rows, as each library saves them."""

import datetime as dt
import uuid
from decimal import Decimal
from pathlib import Path

import pandas as pd
import polars as pl
import pyarrow as pa

HERE = Path(__file__).parent
AT = dt.datetime(2024, 1, 31, 23, 59, 0, 123000, tzinfo=dt.UTC)
KEY = uuid.UUID("123e4567-e89b-12d3-a456-426614174000")
ROWS = {
    "id": [1, 2, 200],
    "url": ["short", None, "a string too long to sit inside its view: é"],
    "kind": ["click", "view", "click"],
    "score": [1.5, None, -0.25],
    "price": [Decimal("12.50"), None, Decimal("-0.01")],
    "at": [AT, None, AT],
    "day": [AT.date(), None, AT.date()],
    "tags": [["a", None], None, []],
    "point": [{"x": 1, "y": 2}, None, {"x": 3, "y": None}],
    "nothing": [None, None, None],
}


def save(name, table, new=pa.ipc.new_stream, rows_per_batch=None, **options):
    with new(
        str(HERE / name), table.schema, options=pa.ipc.IpcWriteOptions(**options)
    ) as writer:
        writer.write_table(table, max_chunksize=rows_per_batch)


def with_types(table, **types):
    for name, kind in types.items():
        table = table.set_column(
            table.column_names.index(name), name, table[name].cast(kind)
        )
    return table


plain = pa.table(ROWS)
save("pyarrow.arrows", plain)
save("pyarrow-legacy.arrows", plain, use_legacy_format=True)
save("pyarrow-lz4.arrow", plain, pa.ipc.new_file, compression="lz4")
save("pyarrow-zstd.arrows", plain, rows_per_batch=2, compression="zstd")
save(
    "pyarrow-narrow.arrows",
    with_types(
        plain,
        id=pa.uint8(),
        url=pa.string_view(),
        kind=pa.dictionary(pa.int8(), pa.string()),
        score=pa.float16(),
        price=pa.decimal32(4, 2),
        at=pa.timestamp("ms", "Europe/Paris"),
        day=pa.date64(),
    ),
)
save(
    "pyarrow-wide.arrows",
    with_types(
        plain,
        id=pa.uint64(),
        url=pa.large_string(),
        price=pa.decimal256(30, 4),
        at=pa.timestamp("ns", "UTC"),
        tags=pa.large_list(pa.large_string()),
    ),
)

frame = pd.DataFrame(ROWS).astype({"kind": "category", "id": "float64"})
frame["day"] = pd.to_datetime(frame["day"])
frame.to_feather(HERE / "pandas.feather")
indexed = pd.DataFrame({"v": ["a", "b"]}, pd.RangeIndex(101, 103, name="id"))
save("pandas-range.arrows", pa.Table.from_pandas(indexed))

polars = pl.DataFrame(ROWS).with_columns(pl.col("kind").cast(pl.Categorical))
polars.write_ipc(HERE / "polars.arrow")
polars.write_ipc(HERE / "polars-lz4.arrow", compression="lz4")
polars.write_ipc_stream(HERE / "polars-zstd.arrows", compression="zstd")

grown = [pa.DictionaryArray.from_arrays([i], ["a", "b"][: i + 1]) for i in range(2)]
save(
    "delta.arrows",
    pa.table({"kind": pa.chunked_array(grown)}),
    emit_dictionary_deltas=True,
)
save(
    "special.arrows",
    pa.table(
        {
            "key": pa.array([KEY.bytes], pa.uuid()),
            "counts": pa.array([[("a", 1)]], pa.map_(pa.string(), pa.int32())),
            "pair": pa.array([[1.0, 2.0]], pa.list_(pa.float32(), 2)),
        }
    ),
)
save(
    "linked-lz4.arrow",
    pa.table({"n": [i % 7 for i in range(30_000)]}),
    pa.ipc.new_file,
    compression="lz4",
)
save("nanos.arrows", pa.table({"at": pa.array([1000, 1001], pa.timestamp("ns"))}))
save("duration.arrows", pa.table({"took": pa.array([1], pa.duration("s"))}))

# Small inputs that stand for gigabytes.
repeated = pa.DictionaryArray.from_arrays(
    pa.array([0] * 10_000, pa.int8()), ["x" * 1_000_000]
)
save("bomb-dictionary.arrows", pa.table({"url": repeated}), compression="zstd")
save("bomb-nulls.arrows", pa.table({"url": pa.nulls(2_000_000_000)}))
save(
    "bomb-zeros.arrows", pa.table({"id": pa.repeat(0, 20_000_000)}), compression="zstd"
)
