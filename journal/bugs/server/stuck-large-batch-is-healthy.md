# `status` said `healthy` while a large batch could not be stored

**Found by** an independent model-run test of [the fix for tables' stalls](stalled-table-is-healthy.md).

**How it showed.** The store answered 500 to every pack. A batch of 2.7 MB was unacknowledged after 42 s, `status` and `status TABLE` both exited 0, and the node logged nothing.

**Cause.** A batch of 1 MiB or more goes up as a pack of its own, outside the log and the shard's upkeep. Nothing watched that work.

**Fix.** A table's large uploads are one piece of watched work (`UploadWatch`). It lasts through the writer's retries, since each attempt fails at about the time that it would count as stalled.

**Test.** `StallTest.aLargeBatchThatTheStoreDoesNotTake` failed before.

**Cost.** A single upload that takes over 30 s shows as a stall, even if its bytes are moving.
