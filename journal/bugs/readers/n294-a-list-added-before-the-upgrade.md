# N294: Polars still panics on an idle table to which 0.3.0 added a list

**Found by** an independent model-run test of the fixes to base tables.

**How it showed.** After the upgrade, the Polars example panicked on a new receipt of such a table, as in N148.

**Cause.** N148's fix adds a snapshot at a change of columns. An inherited version keeps its snapshot of the older schema until the table's next commit.

**Not fixed.** A version's name does not say its snapshot's schema, so owners would need a new mark to do it only once. Appending a row or changing a column ends it.

**Test.** `OutdatedFilesTest.aListThatAnEarlierReleaseAddedReachesTheSnapshotOfAnIdleTable` is expected to fail. It imitates the earlier release's commit.
