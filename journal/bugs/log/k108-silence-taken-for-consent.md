# K108: A node that slept through a wind-back took a silent bucket for a sound one

**Found by** reasoning, in [an earlier entry](two-more-ways-to-be-wound-back.md). Half of it is fixed.

**How it showed.** In the simulator an owner is paused just after its log has moved, the buckets are wound back, and the old bucket is still slow when it wakes. It acknowledged a row of the undone history.

**Cause.** It reads its link back from the old bucket, but gave that 300 ms, and went on if no answer came.

**Fix.** It waits for the answer.

**Test.** `WokenChildTest.norDoesOneWhoseOwnerWasPausedBetweenAMoveAndItsNextWrite`, whose case with a slow bucket failed first.

**Cost.** If a log's first write after a move takes over a second, and the bucket that it left is down by then, the log waits for that bucket. At first the cost was wider: see [N275](n275-moved-log-waits-for-its-old-bucket.md).

**Still open.** The same after a split, when late copies of the child's first claim and snapshot land too. That case of `WokenChildTest` is still expected to fail.
