# A used handle's commit got 200 if its further rows were all null

**Found by** an independent model-run test of the core (N207). A handle committed one row, and then that row and five of nulls. The second commit was acknowledged and dropped.

**Cause.** Nulls add nothing to a digest, and a commit's count of rows was not kept beside it.

**Fix.** From level 4 a commit's digest counts its rows if the last is all nulls. That alone could only answer `commit_forgotten` here, since the first commit might be the same one from before level 4.
So the owner also remembers the count of each name's last commit, and answers `commit_conflict`. After a snapshot has lost that count, the answer is `commit_forgotten`.

A first try compared the counts of all commits, and refused true repeats of parts, whose rows are no longer staged.

**Test.** `RepeatedCommitsTest.rowsOfNullsCount`.
