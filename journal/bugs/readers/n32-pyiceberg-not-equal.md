# N32: PyIceberg's `!=` on an added column returned null rows

Both things that this entry leaves open were taken up later: see [waiting for rewrites](../../decisions/readers/waiting-for-rewrites.md) and [fields added to structs](added-struct-fields-were-left-out.md).

An independent model-run test of the Python client and the stock readers found it.

**Cause.** In a file that lacks the column, PyIceberg takes `null != 'ok'` for true, also on a table that Iceberg's own writer made through Spark.
No statistic makes it skip a file for `!=`, so only a file that has the column helps.

**Fix.** Maintenance writes older files again, with nulls. A data file's name gives its schema, and a manifest's the oldest among its files, so
finding the work reads nothing, and it resumes after a change of owner. Each round does its usual compaction first, and then renews what it has room for
and at least one file. The rounds are `replace` snapshots, which followers pass over. A merge pads the rows of a writer that still uses the older
schema, or every receipt of such a table would hold a narrow file.

At first it was bounded, because padding is what caused [N12](../lake/n12-unreadable-footer.md):

- It stopped for good once the table had twice its first width and some 200 columns more. Comparing with the first schema, and not with the
  file's, kept a file from doubling again and again.
- A file that is damaged is set aside in a settled manifest, so that it neither stops maintenance nor is tried for ever.

**A wrong turn.** The first version padded with every added column. PyIceberg reads a stored null list of structs as empty, and a missing one as null,
so that would have turned right answers wrong. Lists and maps that a file lacks now stay out of it.

**Tests.** `OutdatedFilesTest` and `test_filters_on_fields_that_older_rows_lack`.

**Still open.** Versions from before the rounds finish, which takes a second for a small table and hours for a terabyte. The script
reads straight after the change, so it still shows the fault. Closing that would hold a table's checkpoints for the whole rewrite.
`OutdatedFilesTest` has that as expected to fail. `and status is not null` avoids it.

**Cost.** Adding a column reads and writes the whole table once, a round at a time, and the replaced files stay for `history`. Changes that are
far apart each do so. Until a writer reopens its stream, merges decode and encode its rows.

## Any number of columns

**Cause of the bound.** Nulls went through the encoder like values, and counted towards a row group's size. So the work grew as rows times columns, and the footer as rows times columns squared.

**Fix.** The Parquet writer adds a column that none of the rows has as one run of nulls for each page, and row groups keep their size. The name of the schema's root says where
those `BlankColumns` begin. Tidewater's reader takes such a file for the narrow one that it was, so scans and later joins cost what they did. A property in the footer would have been plainer,
but the reader of long footers stops before the properties. Every join and renewal now writes the current schema.

**What that broke.** With 2,500 decimals a round replaced 120 files whose entries took 100 kB each, and listed them all as deleted in one manifest of 13 MB. `WidenedBoundsTest` caught it. Many removed files
now get manifests of their own, which the next round drops.

**Tests.** `oldRowsGainThousandsOfColumnsAndAreJoinedWithoutEncodingThem` and `aStructThatHasGainedHundredsOfFieldsKeepsNoColumnFromOldRows` failed before the fix.
`test_older_rows_gain_hundreds_of_columns_of_every_type` has all four readers read such files. It takes over from a case that was expected to fail.

**Left.** A field that is added inside a struct must repeat that struct's nulls, row by row. Hundreds of them would bring N12 back, so the bound stays for those alone.
`test_known_readers.py` has a case each for PyIceberg and Polars. Nothing in a manifest can stand in for the column meanwhile: PyIceberg decides from the opened file's schema.

**Cost.** About 100 bytes for each added column in each row group, so 5,000 columns make the smallest file half a megabyte, as they do a new one. A node of the last release reads the blank columns as real ones.
