"""Checkpoints a table, and reads exactly that version from the store, which works even with every node down.

usage: python read_with_polars.py TABLE
"""

import os
import sys

import polars as pl
import tidewater

from receipts import readable_checkpoint


def pinned(receipt: tidewater.Receipt) -> pl.LazyFrame:
    store = {
        "s3.endpoint": os.environ["AWS_ENDPOINT_URL"],
        "s3.region": os.environ["AWS_REGION"],
        "s3.access-key-id": os.environ["AWS_ACCESS_KEY_ID"],
        "s3.secret-access-key": os.environ["AWS_SECRET_ACCESS_KEY"],
    }
    return pl.scan_iceberg(receipt.metadata_location, snapshot_id=receipt.snapshot_id, storage_options=store)


if __name__ == "__main__":
    rows = pinned(readable_checkpoint(tidewater.connect(), sys.argv[1])).collect()
    print(f"Polars read {rows.height} rows")
