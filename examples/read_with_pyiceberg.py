"""Checkpoints a table, and reads exactly that version through the Iceberg catalog.

usage: python read_with_pyiceberg.py TABLE
"""

import os
import sys

import tidewater
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table import Table


def pinned(receipt: tidewater.Receipt) -> Table:
    node = os.environ["TIDEWATER_URL"].split(",")[0]
    # The catalog gives the store's endpoint, and the keys come from AWS_*.
    return RestCatalog("tidewater", uri=f"{node}/iceberg").load_table(receipt.pinned_name)


if __name__ == "__main__":
    rows = pinned(tidewater.checkpoint(sys.argv[1])).scan().to_arrow()
    print(f"PyIceberg read {rows.num_rows} rows")
