"""Checkpoints a table, and hands exactly that version to DuckDB.

usage: python read_with_duckdb.py TABLE
"""

import sys

import duckdb
import tidewater


def pinned(receipt: tidewater.Receipt) -> duckdb.DuckDBPyRelation:
    # A query fetches only the columns and row groups that it reads.
    return receipt.to_duckdb()


if __name__ == "__main__":
    [(count,)] = pinned(tidewater.checkpoint(sys.argv[1])).query("rows", "select count(*) from rows").fetchall()
    print(f"DuckDB read {count} rows")
