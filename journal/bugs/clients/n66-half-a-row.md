# N66: A row that `addRow` threw on stayed in part

Found by an independent model-run test of the clients. A list that parsed its numbers while it was read threw half way through a
row. Later rows were stored with their neighbours' values.

**Cause.** `RowBatchBuilder` rolled back only after a `BadRowException`. The next rollback then grew the short columns to the first
one's size, which hid the mismatch.

**Fix.** It rolls back after anything that is thrown, and `truncate` never grows a column. `ColumnBuilder.append` had the same
fault for a nested value, and rolls back too.

**Test.** Both cases of `HalfRowTest` failed before the fix. The script that showed the bug passes. No cost was seen.
