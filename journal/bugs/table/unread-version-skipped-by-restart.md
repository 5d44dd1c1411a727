# A change of owner made an unread table miss its version

**Found by** an independent model-run test of the core.

**How it showed.** With `merges-per-version` at 6 and its hour scaled to a minute, 21 of 150 tables had no version 68 s after their merge, if a node restarted meanwhile.

**Cause.** A table is published when its period ends between two of an owner's walks. A period that ended while the shard had no owner was seen by nobody.

**Fix.** A new owner publishes every merge that waits, a hundred tables at a time, in the walk that used only to read their metadata. No stored time says
when the last owner looked, and this needs none.

**Test.** `LazyPublishingTest.aNewOwnerPublishesWhatWaitsSinceItsTurnMayHavePassedMeanwhile`, which failed before the fix. The case beside it had asserted
that nothing is published 20 s after a takeover, which was the bug. It now looks the table up at once.

**Cost.** Where `merges-per-version` is above 1, three PUTs for each waiting table at each change of owner.
