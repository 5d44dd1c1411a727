# K108: A node that slept through a wind-back took a silent bucket for a sound one

**Found by** reasoning, in [an earlier entry](two-more-ways-to-be-wound-back.md).

**How it showed.** In the simulator an owner is paused just after its log has moved, the buckets are wound back, and the old bucket is still slow when it wakes. It acknowledged a row of the undone history.

**Cause.** It reads its link back from the old bucket, but gave that 300 ms, and went on if no answer came.

**Fix.** It waits for the answer.

**Test.** `WokenChildTest.norDoesOneWhoseOwnerWasPausedBetweenAMoveAndItsNextWrite`, whose case with a slow bucket failed first.

**Cost.** If a log's first write after a move takes over a second, and the bucket that it left is down by then, the log waits for that bucket. At first the cost was wider: see [N275](n275-moved-log-waits-for-its-old-bucket.md).

**After a split.** A takeover did without the parent's silent bucket if the child's first claim and a mark were there. Late copies of those and of a snapshot were enough. It now also needs the log object at the snapshot's position, and otherwise waits.
`norDoesOneWhoseFirstClaimLandsAgainToo` was an expected failure.

**After a quick move.** The link was read only if the clock showed a pause, and a frozen machine's does not. It is now read once after every move. Writes do not wait for that reading, and stop if it misses the link.

**Still open.** If the child's first and last log objects both land again, its bucket is byte for byte that of a sound child. Only the parent's bucket differs. To wait for that in every case would keep shards in sound buckets
from changing owner during any outage, which breaks `TheRestFinishes` for the sake of a fault that the guarantees exclude. `norDoesOneWhoseWholeLogLandsAgain` is expected to fail.
