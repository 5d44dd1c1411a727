# Python stored null for a pandas index that came in an Arrow table

**Found by** an independent model-run test of the clients.

**How it showed.** A frame with the ids 101, 102 and 103 as its index was saved as Parquet. Appending `pyarrow.parquet.read_table` of it stored a null id in every row, with no error. With 101, 102 and 104 the ids were stored.

**Cause.** Arrow keeps an evenly spaced index only as a note in the schema. [The command line reads that note](../loading/n22-pandas-second-range-level-lost.md), and the client did not.

**Fix.** Rows are refused if the note names a column of the table that they lack. The message says to give the frame, or `preserve_index=True`.

**Rejected.** Rebuilding the values: the note survives `sort_by`, so they could land beside the wrong rows.

**Test.** Both refusals in `test_range_index.py` failed before the fix.

**Cost.** A job that meant such a column to be null must drop the note, with `replace_schema_metadata()`. An index that is no column of the table is still left out.

**A damaged note.** A later model-run test found that a note which is not JSON raised a bare `JSONDecodeError`, if the table lacked a column. That is now `bad_rows`, as on the command line,
and a note of another shape names no index. `test_a_damaged_note_may_have_stood_for_a_missing_column` and the test after it failed before.
