# N854: After `accept-loss`, a split shard cannot change owner while its parent's bucket is down (open)

**Found by** seed 43008087, among the new seeds that were run on 0.4. Seed 61004183 later looked the same.

**How it showed.** A loss was accepted, a bucket later broke for good, and a node was paused. One of its shards, whose log was in a sound bucket, was never served again while the other stayed down. No row was lost.

**Cause.** A child [may pass over its parent](node-wakes-during-a-restore.md#without-the-ancestors-bucket) only if its log still has the object at its snapshot's position, which shows that the snapshot did not just land late.
The snapshot that `accept-loss` writes stands at a position that never had an object. So the child waits for its parent's bucket, until it has stored a snapshot of its own.
I first suspected the check for an ancestor that has gone further, but that one ignores an unreadable ancestor.

**Why it stays.** The wait is on the safe side of a fence that protects acknowledged rows. Excusing a repair's snapshots would excuse those of a repair that a later restore undid, and I did not try it.
It needs a split, an accepted loss, a bucket's outage and a change of owner, all before the next snapshot.

**Narrowed in 0.5.** Seed 1011 showed that an idle child never stored that next snapshot, so the exposure had no end. The child's first owner [now stores one at once](../../decisions/testing/trying-fresh-seeds.md).

**Tests.** `SpareEvidenceTest.soDoesOneThatAcceptLossHasRepaired` and `soDoesOneThatHasBeenIdleSinceItsRepair` failed before that, and now pass. `soDoesOneWhoseOwnerStoredNoSnapshotAfterItsRepair` shows what is left, and is expected to fail.
