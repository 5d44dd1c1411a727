# `accept-loss` left lost positions free, and a former owner wrote there

**Found by** the simulator, within 600 seeds of its first accepting losses. A node answered from its old state after the command had ended.

**Cause.** The bar goes after the highest position that anything shows, and owners below it were left to their own check that their last two objects still exist. That check
passes for an owner that stopped just before a gap. There are three such owners:

- the owner of a log that only *seems* a position short, because another shard's tablet is ahead of it. This was the simulator's case;
- one that was deposed by a claim which is now lost;
- the same with a damaged claim, which the command deleted.

Each took the free position and acknowledged rows, below a snapshot that hides them.

**Fix.** Before it bars a log, the command stores a stand-in claim at the start of each gap, and reads again if an owner was quicker. Damaged objects are replaced, not deleted.
All count as fences, so no trim removes them. Deleting the old log instead would not do, since an idle owner's last object is its claim, which must stay.

By reading, a late snapshot of the lost part could also cover the bar while the command runs, and let a node claim the old log. So the command bars that log again once the new
state is stored. What such a node acknowledges in between is given up with the rest of the lost part.

**Shards that seemed sound** used to carry on from their bar. When the tests of restores were rewritten for a plain loss, a woken owner of such a shard, whose own loss nothing showed,
wrote just beyond the bar, and no replay got past that object. Every shard now leaps. A link in its lineage keeps tickets from the skipped positions from passing for kept ones.

**Two smaller faults** were mended with it. A shard that had lost only the making of an empty tablet, or a home that had lost only a schema, did not count as short. And tablets
of a table that was being dropped kept their tokens, which the simulator found too.

**Tests.** The cases of `RepairTest` from `theOwnerOfALogThatOnlySeemedShortIsFencedToo` on, and the woken nodes of `test_restore.py`.
