# K13: clocks that differed shortened the life of a receipt

**Found by** the history check, with clocks 600 s ahead and behind. The manual and the simulator had then been changed
to allow it.

**Cause.** Three clocks took part: one gave the receipt, one said when its files were due, and one said whether that
time had come.

**Fix.** The first two are tied by the time that the log records as promised (see N34). For the third, trash is emptied
only when both the node's clock and the store's have reached its time. The store's is the `Date` of the listing that
found the trash. Waiting on a monotonic clock was rejected, since nodes that restart every few minutes would never
delete. The simulator's `ReceiptsStayReadable` no longer allows for any clock error.

**Test.** `ReceiptLifeTest` in the simulator. Both its cases fail on the released build. No real node was run with a
wrong clock, and the history check still takes `--clock-error` as slack.

**Cost.** `readable_until` is a time on the store's clock, which is assumed right. A store that sends no `Date` leaves
the node's own to decide. A node whose clock is ahead puts deletion in its shards off by as much. Deletion is up to a
second later.

**A clock that is behind** also brought forward the deletion of a version that a look-up had given, so trash now falls due by the store's time too.
`ReceiptLifeTest.aClockThatHasLongBeenBehindDeletesNothingEarlyOnceItIsSetRight` fails without that.

**Its receipts were born expired.** An independent model-run test of the cluster saw that a node which is behind by more than `retention` named a time in the past, and the manual allowed it.
A log object's `retention_millis` now includes how far its writer's clock is surely behind the store's, and a receipt names the sum that its last object recorded. Dating the object itself by the store was
rejected: that time also gives the age of unmerged rows, which a node compares with its own clock. `aClockThatIsBehindGivesTheWholeRetentionAndKeepsToIt` was 580 s short before. The store's `Date` has
whole seconds, so a slow node's receipt may still be about a second short.
