# The Java client's exit check blocked a hook's join, and halted a hook in its catch

**Found by** an independent model-run test of [the fix before this one](README.md), against the released build.

**How it showed.** A hook that gave its appending worker a second by `join(1000)` never came back, and the JVM was killed with the hook's rows unstored. And in three runs of six, a hook that caught
`stream_fenced` to store its rows elsewhere was halted inside its `catch`.

**Cause.** The check held the monitor of any thread that appended during shutdown, and a timed join needs that monitor too. It also waited for the same failure as the hook's `close()`, and halted the JVM if it woke first.

**Fix.** A thread that appended before the JVM began to end cannot be a hook, and is left alone. While a hook waits for a writer, the check judges no failure, and runs again when that wait ends.

**What is left.** A worker whose first append comes during shutdown is still taken for a hook. A failure that arrives before the hook has begun to wait still halts the JVM, with status 1 and its cause.

**Tests.** `ShutdownHooksTest.aHookCanJoinAWorkerThatGoesOnAppending` and `aHookThatWaitsForAFailureIsLeftToHandleIt` both failed before the fix. The finder's script now passes for
the caught failure, six times of six. **It still fails for the join,** since it signals the job as the worker starts, which is the case that is left.

**Cost.** A thread-local look-up for each append.
