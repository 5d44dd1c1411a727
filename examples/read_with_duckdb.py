"""Checkpoints a table, and hands exactly that version to DuckDB.

usage: python read_with_duckdb.py TABLE
"""

import sys

import duckdb
import tidewater


def pinned(receipt: tidewater.Receipt) -> duckdb.DuckDBPyRelation:
    # To have the node read less, use receipt.scan(columns, where=...).to_duckdb().
    return receipt.to_duckdb()


if __name__ == "__main__":
    [(count,)] = pinned(tidewater.checkpoint(sys.argv[1])).query("rows", "select count(*) from rows").fetchall()
    print(f"DuckDB read {count} rows")
