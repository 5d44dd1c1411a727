"""Checkpoints a table, and reads exactly that version through the Iceberg catalog.

usage: python read_with_pyiceberg.py TABLE
"""

import os
import sys
from typing import Any

import tidewater
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import Table

from catalog_settings import catalog_settings


def open_catalog() -> RestCatalog:
    settings: dict[str, Any] = {**catalog_settings()}
    if ca_file := os.environ.get("TIDEWATER_CA_FILE"):
        settings["ssl"] = {"cabundle": ca_file}
    # The catalog gives the store's endpoint, and the keys come from AWS_*.
    return RestCatalog("tidewater", **settings)


def pinned(receipt: tidewater.Receipt) -> Table:
    return open_catalog().load_table(receipt.pinned_name)


if __name__ == "__main__":
    rows = pinned(tidewater.checkpoint(sys.argv[1])).scan().to_arrow()
    print(f"PyIceberg read {rows.num_rows} rows")
