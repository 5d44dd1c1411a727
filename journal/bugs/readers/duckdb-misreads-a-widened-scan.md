# DuckDB read a Python scan as garbage when a column was widened

Found by an independent model-run test of the clients. The ids 1, 2, 3 and 4 read as 1, 0, 2 and 0, with no error.

**Cause.** DuckDB exports a scan once for its types and again for its rows, and does not compare the two. Each export ran afresh in
the table's newest schema.

**Fix.** A `Scan` remembers the columns that it exported, and raises `schema_conflict` if one of them has changed. Columns added at
the end do no harm, and pass.

**Test.** `test_duckdb_is_not_given_rows_of_other_types_than_it_planned_for` failed before the fix. The tester's script passes.

**Cost.** After such a change, a job must call `scan` again before it hands the result to another library.
