# N148: Polars panicked after a list or map was added

**Found by** an independent model-run test that followed the manual.

**How it showed.** The Polars example panicked on a new receipt, until the table's next commit.

**Cause.** An added column got its snapshot from the rewrite, and a list needs none. So the receipt's snapshot had an older schema than its metadata.

**Fix.** Every change of columns adds an empty snapshot.

**Test.** `OutdatedFilesTest.aColumnThatNeedsNoRewriteStillGivesTheSnapshotItsSchema` failed before.

**Cost.** One more PUT for each such change.
