# A split under a long queue of batches took part of a node's row memory for good

**Found by** an independent model-run test of the core.

**How it showed.** A shard split while 4,500 small batches waited behind a large one. The idle node then counted 7.8 MB of rows that did not
exist, and refused appends as `busy`. No row was lost.

**Cause.** `LargeBatches.submit` handed a stream's turn on through the loop after a success, but on the same stack after a failure. Once
the log had ended every batch failed at once, the stack overflowed, and the rest never gave their bytes back.

**Fix.** Both paths end the turn through the loop.

**Test.** `LongQueueTest.batchesThatFailTogetherBehindALargeOneGiveTheirMemoryBack`, which fails without the fix. Its first version counted
replies, and passed either way, because each call's deadline answers it. The second lifted its hold on later packs, and a hedged copy of the
upload got through. It now holds one key, and looks at what a user sees: whether a later append is taken.

**Cost.** None beyond a task on the loop.
