# Sound shards waited 30 s behind a claim that the store refused

Found by an independent model-run test of [K17's fix](k22-does-overload-end.md), which caused it.

**How it showed.** One shard's log refused every node's writes. Its owner lost the store, and later so did a second node. The second
node's shards then took no row for 35 s, against 3 s with no log refused.

**Cause.** An heir takes one living node's shards at a time, and a turn lasted as long as any of its takeovers. The refused claim was
tried again for 30 s.

**Fix.** A turn ends once its logs have been read. The reads are what had flooded a slow store, and `OverloadTest` passes unchanged.

**Test.** `RescueTest.aClaimThatTheStoreRefusesHoldsUpNoOtherNodesShards`. Its first form chose a node with no shard in that bucket, and
failed in its set-up with and without the fix.

A log whose reads hung still held the turn, until [a later fix](../shard/slow-bucket-holds-up-the-others.md).
