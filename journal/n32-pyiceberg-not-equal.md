# N32: PyIceberg's `!=` on an added column returned null rows

An independent model-run test of the Python client and the stock readers found it.

**Cause.** In a file that lacks the column, PyIceberg takes `null != 'ok'` for true, also on a table that Iceberg's own writer made through Spark.
No statistic makes it skip a file for `!=`, so only a file that has the column helps.

**Fix.** Maintenance writes older files again, with nulls. A data file's name gives its schema, and a manifest's the oldest among its files, so
finding the work reads nothing, and it resumes after a change of owner. Each round does its usual compaction first, and then renews what it has room for
and at least one file. The rounds are `replace` snapshots, which followers pass over. A merge pads the rows of a writer that still uses the older
schema, or every receipt of such a table would hold a narrow file.

It is bounded, because padding is what caused [N12](n12-unreadable-footer.md):

- It stops for good once the table has twice its first width and some 200 columns more. Comparing with the first schema, and not with the
  file's, keeps a file from doubling again and again.
- A file that is damaged or too large for the heap is set aside in a settled manifest, so that it neither stops maintenance nor is tried for ever.

**A wrong turn.** The first version padded with every added column. PyIceberg reads a stored null list of structs as empty, and a missing one as null,
so that would have turned right answers wrong. Lists and maps that a file lacks now stay out of it.

**Tests.** `OutdatedFilesTest` and `test_filters_on_fields_that_older_rows_lack`.

**Still open.** Versions from before the rounds finish, which takes a second for a small table and hours for a terabyte, and tables past the bound. The script
reads straight after the change, so it still shows the fault. Closing that would hold a table's checkpoints for the whole rewrite.
`OutdatedFilesTest` and `test_known_readers.py` each have one case as expected to fail. `and status is not null` avoids it.

**Cost.** Adding a column reads and writes the whole table once, a round at a time, and the replaced files stay for `history`. Changes that are
far apart each do so. Until a writer reopens its stream, merges decode and encode its rows.
