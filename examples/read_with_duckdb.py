"""Checkpoints a table, and hands exactly that version to DuckDB as a stream of Arrow batches.

usage: python read_with_duckdb.py TABLE
"""

import sys

import duckdb
import tidewater


def pinned(receipt: tidewater.Receipt) -> duckdb.DuckDBPyRelation:
    # DuckDB would hand its filters to pyarrow, which judges NaN and -0.0 otherwise and leaves their rows out.
    duckdb.execute("set disabled_optimizers = 'filter_pushdown,join_filter_pushdown,top_n'")
    # To have the node read less, use receipt.scan(columns, where=...).
    return duckdb.from_arrow(receipt)


if __name__ == "__main__":
    [(count,)] = pinned(tidewater.checkpoint(sys.argv[1])).query("rows", "select count(*) from rows").fetchall()
    print(f"DuckDB read {count} rows")
