"""Checkpoints a table, and reads exactly that version through the Iceberg catalog.

usage: python read_with_pyiceberg.py TABLE
"""

import os
import sys
from typing import Any

import tidewater
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import Table


def catalog() -> RestCatalog:
    node = os.environ["TIDEWATER_URL"].split(",")[0]
    secured: dict[str, Any] = {}
    if token := os.environ.get("TIDEWATER_TOKEN"):
        secured["token"] = token
    if authority := os.environ.get("TIDEWATER_CA_FILE"):
        secured["ssl"] = {"cabundle": authority}
    # The catalog gives the store's endpoint, and the keys come from AWS_*.
    return RestCatalog("tidewater", uri=f"{node}/iceberg", **secured)


def pinned(receipt: tidewater.Receipt) -> Table:
    return catalog().load_table(receipt.pinned_name)


if __name__ == "__main__":
    rows = pinned(tidewater.checkpoint(sys.argv[1])).scan().to_arrow()
    print(f"PyIceberg read {rows.num_rows} rows")
