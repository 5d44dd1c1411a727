# N29: Spark missed rows that hold -0.0

Readers now [wait briefly](../../decisions/readers/waiting-for-rewrites.md) for these rounds. `Renewal` has become `FileRewriter`.

An independent model-run test of tables and types found it. `delta = 0` gave 0 rows of 100.

**Cause.** Iceberg's Java library prunes a row group by its dictionary, with -0.0 below 0.0. Spark compares otherwise.

**Fix.** Chunks of `float`, `double` and `uuid` leave out their page counts, by which a reader learns that the dictionary holds
every value. The dictionary stays, so files are no larger.

**Test.** `test_spark_filters_as_the_model_does`. The script now says right.

**Older files.** The counts are in each file's footer, so [maintenance writes again](n32-pyiceberg-not-equal.md) every file of an earlier release in a table
that has such a column. It starts without a commit. Tests: `OutdatedFilesTest`, and `FixtureTest` on files of both formats. On a table that the last
release wrote, `delta = 0` went from 0 rows to 100 after the upgrade.

Files are chosen by name and not by footer, so some are rewritten that had no dictionary. Reading footers first would need a record of the files that
were found sound.

**Cost.** No pruning by dictionary for these types. After an upgrade such tables are read and written once, and take up to twice their space for `history`.

## Files of any size

The first rewrite held a file whole, about four times over, so it left any that was over a sixteenth of the heap. Spark missed their rows for good.

**Fix.** `Renewal` reads a file of over 16 MiB by row groups, as a scan does, and stores each output before it goes on. Such a read has no checksum
of the whole file, but both releases checksum every page and the footer. If a late page proves damaged, the file stays, and the commit discards the parts that were stored.
A small file that the round had no room for used to be set aside for good too, and is now written like the others.

**Tests.** `OutdatedFilesTest.howeverLargeTheyAre` was expected to fail. It claimed a size that its file lacked, which ranged reads cannot take, so it now has a real file of 170 MiB.
It and `oneThatProvesDamagedNearItsEndStaysAndLeavesNoParts` failed before the fix.

**Left.** The time until the rounds reach a file. And a file with a footer of over 32 MiB, which only [N12](../lake/n12-unreadable-footer.md) made.

**Cost.** On a heap below 3 GiB, maintenance ends its files at a 32nd of the heap, and no sooner than 16 MiB.
