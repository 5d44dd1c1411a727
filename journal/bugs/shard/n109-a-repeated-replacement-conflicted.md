# A stored replacement, sent again from the shell, was told that it was not stored

**Found by** an independent model-run test of everyday use (N109).

**Cause.** The command stages its file under a new random id on each run, and a commit was known by its parts' ids.

**Fix.** From level 4 a transaction also keeps a digest of the values of a commit's own rows, so the node knows a rerun from any client and of any size. Without that proof it answers `commit_forgotten`. An id made from the bytes would have covered only one batch, and only until a column was added.

**Test.** `RepeatedCommitsTest.aCommitsOwnRowsAreKnownUnderAnyId`.
