# N73: Peeking at a Java scan made `readAll()` skip a batch

Found by an independent model-run test of the clients: after `iterator().hasNext()`, `readAll()` gave 0 of 1,000 rows.

**Cause.** Each iterator kept the batch that it had looked ahead, and was dropped with it.

**Fix.** The scan keeps that batch. It also keeps its failure and throws it again, and it refuses a new read once its rows have been
read to their end, which used to look like an empty table.

**Test.** `peekingTakesNoBatch` and `readingAScanAgainDoesNotPassForAnEmptyTable` in `BrokenScansTest` failed before the fix. The
script that showed the bug passes.

**Cost.** `readAll()` after a finished loop throws `IllegalStateException`, where it gave no rows.
