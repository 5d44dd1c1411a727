# A receipt's DuckDB relation reads its files on demand

**The problem.** `to_duckdb()` read the whole table into memory, so a query of one day in 300 cost 80 times the same on local files.

| option | why not |
| --- | --- |
| `read_parquet` on signed URLs | It needs the httpfs extension. The URLs expire under a relation, and nothing can turn to a node |
| download every file first | It fetches all columns, and nothing says when to delete the files |
| an Arrow source with pushdown | [It loses NaN](../../bugs/readers/duckdb-filters-lose-nan.md) |
| **an fsspec file system over the scan's excerpts** | chosen, and the only one built |

DuckDB gets each footer at once, prunes by itself, and a read fetches the column chunks that it touches. Its Parquet reader is right about NaN, since
a chunk with one has no bounds. It ignores page checksums, so the client walks the page headers and checks them.

DuckDB guesses at a footer's length, and caches what it has read. Giving zeros for the part of a column that a guess covers could poison that cache, and
fetching it would cost a column of every file. So 256 KiB of padding lie before the footer.

A derived relation holds no Python object but its Arrow sources. So the files live as long as an Arrow table in a `union all`, which also holds any rows that
came decoded. Files from before a schema change are decoded into that table, so that DuckDB's rules for matching and casting never decide a result.

CPU in ms, of client and node, for one day of 3 million rows in 12 files, on three crowded cores (`python/tests/benchmark_reads.py`):

| local files | before | a new relation and its first query | a later query |
| --- | --- | --- | --- |
| 13 | 1,046 | 61 to 66 | 28 to 33 |

The lower figures are without the volatile projection on an empty table. A later query reads nothing through Python, whose own calls take 1 ms. I did not find the other 12.
