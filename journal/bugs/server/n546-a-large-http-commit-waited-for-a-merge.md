# N546: A commit of over 8 MiB over HTTP did not reach Iceberg readers at once

**Found by** an independent model-run test of the core. Scans had the rows, and the catalog did not until the next merge.

**Cause.** The libraries stage so many rows as a part, which is published with its commit. The HTTP route logs a body of any size.

**Fix.** The route checkpoints the table before it answers such a commit, or its repeat. If the checkpoint fails, the commit is still acknowledged, since it is stored.
Staging the body instead would have given one commit two forms across an upgrade, whose repeats are harder to confirm.

**Test.** `RepeatedCommitsTest.aLargeCommitAndItsRepeatReachTheBaseTableUnasked` failed first.

**Cost.** The reply waits for a checkpoint, for up to 10 s.
