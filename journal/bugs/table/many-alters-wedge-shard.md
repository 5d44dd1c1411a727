# Thousands of jobs that added the same column hung the whole shard

**Found by** an independent model-run test of the core.

**How it showed.** With default settings and no fault, 6,000 jobs each sent the same `add-column` as they started. The calls got no answer, and
then neither did appends and checkpoints of any table in that shard. Nothing was logged, and `/readyz` stayed at 200.

**Cause.** A stack overflow on the loop, which `CompletableFuture` swallowed. `Publisher.inTurn` started the next turn on the stack of the one
that had ended, and an alter whose schema is no longer current ends at once. So the queue nested as deep as it was long, and whatever was
running when the stack ran out never finished. The tester confirmed it by passing with `-Xss64m`.

**Fix.** A turn that others wait for ends through the loop. The same mistake was in
[the queue behind a large batch](../shard/queue-behind-large-batch-overflows.md). `SlowLane` already went through the loop, and `CallsApi` through an executor.

The log's own steps close the shard on an `Error`, so a half-changed manifest answers nothing. The other futures on the loop were [mended later](../server/errors-vanish-in-futures.md).

**Test.** `LongQueueTest.everyJobThatAddsTheSameColumnIsAnswered`. Before the fix, 1,282 of 20,000 alters were answered.

**Cost.** One more task on the loop for each commit that had to queue.
