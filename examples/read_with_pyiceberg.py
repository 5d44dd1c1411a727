"""Checkpoints a table, and reads exactly that version through the Iceberg catalog.

usage: python read_with_pyiceberg.py TABLE
"""

import sys

import tidewater
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import Table

from catalog_settings import pyiceberg_settings
from receipts import readable_checkpoint
from store_settings import pyiceberg_store_settings


def pinned(receipt: tidewater.Receipt) -> Table:
    # The catalog gives the store's endpoint, and the keys come from the cloud's usual variables.
    settings = pyiceberg_settings() | pyiceberg_store_settings(receipt.metadata_location)
    return RestCatalog("tidewater", **settings).load_table(receipt.pinned_name)


if __name__ == "__main__":
    rows = pinned(readable_checkpoint(tidewater.connect(), sys.argv[1])).scan().to_arrow()
    print(f"PyIceberg read {rows.num_rows} rows")
