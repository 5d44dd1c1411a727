# DuckDB's filters on a receipt missed rows that hold NaN or -0.0

Found by an independent model-run test of the clients: `d > 1` left out a NaN, and `d in (0, 1.5)` a -0.0.

**Cause.** DuckDB 1.5.1 hands filters on any Arrow source to pyarrow, which compares otherwise. It does the same with a plain pyarrow
table that never met Tidewater. Our example said that the filters stay in DuckDB.

**Fix.** The example turns the pushdown off. `test_duckdb_filters.py` failed before that.

**Still open.** A program that gives DuckDB a receipt with its default settings gets the same wrong answer, and so does the tester's
script. DuckDB gave the right rows from a bare stream capsule, but an exporter cannot choose to be taken as one. It has a test that is
expected to fail, and the catalog's manual names the limit.
