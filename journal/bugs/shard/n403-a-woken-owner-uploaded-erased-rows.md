# N403: A node that woke from a freeze put erased rows back in the bucket

**Found by** an independent model-run test of the operator's tools.

**How it showed.** An owner was frozen, and a row that it held was deleted through its heir. It was woken after `gone_by`, and a pack with that row appeared. No read gave the row, but the object stayed for a day or for ever.

**Cause.** Its overdue timers packed and merged before anything told it that its claim was lost.

**Fix.** A shard's timer that fires over 30 s late first confirms the claim.

**Rejected.** Confirming before each upload would hold a shared worker for as long as the log's bucket is down.

**Test.** `OrphansTest.aDeposedOwnerThatWakesUploadsNoneOfItsOldRows` failed first.

**Left.** An upload that had begun before the freeze still lands. That is K145.
