# A frozen node's one very large reply left no room for another

**Found by** a review of [the budget for replies](n26-large-replies.md).

**Cause.** A reply of over a third of the budget is let in only while the budget is three quarters empty. One that a frozen peer had not read kept it from being so, and
a healthy peer's large scan got `busy`.

**Fix.** A peer that has nothing unread gets its reply if the budget would be that empty without its largest holder.

**Test.** `ReplyMemoryTest.aFrozenPeersVeryLargeReplyLeavesRoomForAnother`, which was an expected failure. It also shows that a third is refused.

**Cost.** A node can hold two such replies instead of one.
