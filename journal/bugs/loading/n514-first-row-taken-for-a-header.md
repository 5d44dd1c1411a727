# A CSV file without a header lost its first row (N514)

Found by an independent model-run test of the fixes to the clients. The table gained that row's values as columns, and the load exited with 0. No release has this bug.

**Cause.** The fix of N388 took a line for a header if any of its cells named a column, as the value `email` can.

**Fix.** A line that looks like values is a header only if all of its cells name columns.

**Test.** `test_a_first_row_that_holds_a_columns_name_is_no_header` in `test_load_choices.py`, which failed first.

**Cost.** A header such as `country,2023` brings its column alone only if it [names all of the table's](n388-header-of-years.md). Otherwise add the column first, as in 0.3.0.
