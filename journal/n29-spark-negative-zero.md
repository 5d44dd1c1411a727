# N29: Spark missed rows that hold -0.0

An independent model-run test of tables and types found it. `delta = 0` gave 0 rows of 100.

**Cause.** Iceberg's Java library prunes a row group by its dictionary, with -0.0 below 0.0. Spark compares otherwise.

**Fix.** Chunks of `float`, `double` and `uuid` leave out their page counts, by which a reader learns that the dictionary holds
every value. The dictionary stays, so files are no larger.

**Test.** `test_spark_filters_as_the_model_does`. The script now says right.

**Older files.** The counts are in each file's footer, so [maintenance writes again](n32-pyiceberg-not-equal.md) every file of an earlier release in a table
that has such a column. It starts without a commit. Tests: `OutdatedFilesTest`, and `FixtureTest` on files of both formats. On a table that the last
release wrote, `delta = 0` went from 0 rows to 100 after the upgrade.

Files are chosen by name and not by footer, so some are rewritten that had no dictionary. Reading footers first would need a record of the files that
were found sound. A file over a sixteenth of the heap is left.

**Cost.** No pruning by dictionary for these types. After an upgrade such tables are read and written once, and take up to twice their space for `history`.
