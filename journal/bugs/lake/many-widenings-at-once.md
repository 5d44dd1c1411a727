# Widenings of many tables at once had no shared bound on memory

**Found by** a review of the fix that moved a widening off the maintenance threads.

**Cause.** Each widening holds about 4 MiB of manifests at a time, and many times that once they are parsed. Nothing bounded their number.

**Fix.** Each step asks one budget of 16 MiB for its manifests' size. A limit on whole widenings was rejected, since a table of one row would again wait for large ones.

**Test.** `WidenedBoundsTest.manyWideningsAtOnceTakeTurns`. Without the fix all 200 were under way together.
