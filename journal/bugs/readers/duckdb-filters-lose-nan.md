# DuckDB's filters on a receipt missed rows that hold NaN or -0.0

Found by an independent model-run test of the clients: `d > 1` left out a NaN, and `d in (0, 1.5)` a -0.0.

**Cause.** DuckDB 1.5.1 hands filters on any Arrow source to pyarrow, which compares otherwise. It does the same with a plain pyarrow
table that never met Tidewater. Our example said that the filters stay in DuckDB.

**Fix.** The example turns the pushdown off. `test_duckdb_filters.py` failed before that.

**Still open.** A program that gives DuckDB a receipt with its default settings gets the same wrong answer, and so does the tester's
script. DuckDB gave the right rows from a bare stream capsule, but an exporter cannot choose to be taken as one. It has a test that is
expected to fail, and the catalog's manual names the limit.

**Tried again,** with `d > 1` over a NaN. A table, a reader, a dataset, and an object with only `__arrow_c_stream__`, with or without `__arrow_c_schema__`, all
lose the row, and none of them has met Tidewater. Besides the bare capsule, only a source with a `string_view` column keeps it, since DuckDB then filters by itself.
That would mean a column that the table lacks, for every reader of a receipt, so it was not kept.

**And again,** after reading DuckDB's source. It takes the types from one export and the rows from another, and has pyarrow filter the second:

| the source | `d > 1` and `d in (0, 1.5)` | why it was not kept |
| --- | --- | --- |
| floats in a dictionary | still miss the rows | |
| floats in runs | raise | So does a filter on another column |
| floats in an extension type | raise | Every filter on a float fails, also on tables without a NaN, and `pyarrow.table(receipt)` gets that type too |
| a subclass of pyarrow's `Dataset` | reach our own code, as pyarrow's expressions | pyarrow has no public way to take one apart, and an inherited property crashed the process |

Nothing that an exporter can do is left. DuckDB's development branch keeps NaN under `>` and `>=`, which 1.5.5 does not yet.

**`to_duckdb()`.** An exporter cannot help, but a method that makes the relation can:

| the relation | why not |
| --- | --- |
| over a bare capsule | It can be read once. A second query, or a join with itself, raises |
| with the optimizers turned off | That setting holds for the job's whole database |
| over a temporary table | Nothing drops the table, so a job that loops would fill its memory |
| materialized, by a query with a parameter | Right, but the first sum over 5 million rows took 2.5 s |
| with a hidden `string_view` column | Right only while DuckDB declines to push filters down for that type, and wrong in silence afterwards |
| **behind a volatile projection** | chosen: no optimizer may move a filter past `random()` |

A filter and a sum over 10 million rows take 0.45 s with it and 0.08 s without, on a crowded machine. `test_duckdb.py` covers filters,
joins and top-n. `duckdb.from_arrow(receipt)` is as it was, and that is DuckDB's to mend.
