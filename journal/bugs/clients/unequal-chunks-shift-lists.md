# Python would misread lists if a file's columns came in unequal chunks

A lead from an independent model-run reading of the clients. No real file has shown it.

**Cause.** Nested arrays are rebuilt from their buffers, without the offset that a sliced one has.

**Fix.** A column with an offset is copied first.

**Test.** `test_a_files_columns_may_be_read_in_unequal_chunks` in `test_cut_arrow.py`, which failed first.
