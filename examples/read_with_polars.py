"""Checkpoints a table, and reads exactly that version from the store, which works even with every node down.

usage: python read_with_polars.py TABLE
"""

import sys

import polars as pl
import tidewater
from pyiceberg.table import StaticTable

from receipts import readable_checkpoint
from store_settings import polars_store_settings, pyiceberg_store_settings, s3_settings


def pinned(receipt: tidewater.Receipt) -> pl.LazyFrame:
    location = receipt.metadata_location
    if "s3://" in location:
        return pl.scan_iceberg(location, snapshot_id=receipt.snapshot_id, storage_options=s3_settings())
    table = StaticTable.from_metadata(location, pyiceberg_store_settings(location))
    return pl.scan_iceberg(table, snapshot_id=receipt.snapshot_id, storage_options=polars_store_settings(location))


if __name__ == "__main__":
    rows = pinned(readable_checkpoint(tidewater.connect(), sys.argv[1])).collect()
    print(f"Polars read {rows.height} rows")
