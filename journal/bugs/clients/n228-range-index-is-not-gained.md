# A named range index was dropped by a table that gains columns (N228)

Found by an independent model-run test of the clients. The ids 501, 502 and 503 vanished, while 501, 502 and 504 became a column.

**Cause.** Arrow keeps an evenly spaced index only as a note. That was refused only if the table had the column already.

**Fix.** A table that gains columns refuses any such note, in Python and over HTTP. Other tables still ignore one for which they have no column, since it stays after a job has selected the columns that it wants.

**Test.** `test_a_table_that_would_gain_the_column_refuses_the_note` in `test_range_index.py`, which failed first.
