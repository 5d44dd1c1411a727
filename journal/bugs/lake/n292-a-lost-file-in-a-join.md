# N292: one lost small file stopped the rewrite of the others

**Found by** an independent model-run test of the fixes to base tables.

**How it showed.** One of nine small files was missing when a column was dropped. The other eight kept the column.

**Cause.** A round forgave a damaged file only if it was to be rewritten alone. One that was planned into a join failed every round. N201's tests lost only files that were alone in their partitions.

**Fix.** Any outdated file that cannot be fetched whole and sound is set aside, and its group is joined without it.

**Test.** `OutdatedFilesTest.norTheFilesThatItWasToBeJoinedWith` failed before.

**Left.** A lost file that is not outdated still fails the rounds that would join it.

**Cost.** None.
