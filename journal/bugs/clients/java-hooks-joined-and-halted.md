Superseded by [one ordinary shutdown hook](../../decisions/clients/one-shutdown-hook.md).

# The Java client's exit check blocked a hook's join, and halted a hook in its catch

**Found by** an independent model-run test of [the fix before this one](../../README.md), against the released build.

**How it showed.** A hook that gave its appending worker a second by `join(1000)` never came back, and the JVM was killed with the hook's rows unstored. And in three runs of six, a hook that caught
`stream_fenced` to store its rows elsewhere was halted inside its `catch`.

**Cause.** The check held the monitor of any thread that appended during shutdown, and a timed join needs that monitor too. It also waited for the same failure as the hook's `close()`, and halted the JVM if it woke first.

**Fix.** A thread that appended before the JVM began to end cannot be a hook, and is left alone. While a hook waits for a writer, the check judges no failure, and runs again when that wait ends.

**What was left.** A worker whose first append came during shutdown was still taken for a hook. A failure that arrived before the hook had begun to wait still halted the JVM, with status 1 and its cause.

**Tests.** `ShutdownHooksTest.aHookCanJoinAWorkerThatGoesOnAppending` and `aHookThatWaitsForAFailureIsLeftToHandleIt` both failed before the fix. The finder's script now passes for
the caught failure, six times of six. It still failed for the join, since it signals the job as the worker starts.

**Cost.** A thread-local look-up for each append.

## The rest of it

**Cause.** Both cases that were left came from guessing which threads are hooks, in a check that ran beside them.

**Fix.** The check now runs after every hook. The JVM's one later step, deleting the files of `deleteOnExit`, takes the monitor of a
class. A thread of the client holds that monitor while any writer is unsettled, and checks once it sees that step waiting. The guessing is gone, no
thread's monitor is held, and no hook is cut short. Rows that a hook has other threads append are now waited for too.

Rejected: a grace period before the halt, since any hook may be slower; and reading the JVM's list of hooks, which needs a flag on the user's command line.

**Tests.** The `during` case of `aHookCanJoinAWorkerThatGoesOnAppending`, both of `aFailureIsJudgedOnlyOnceEveryHookHasEnded`, and
`HAS_ANOTHER_THREAD_APPEND` failed before the fix.

**Cost.** It relies on how the JDK ends, which those tests watch. Four of their jobs were also run on JDK 17. Threads' stacks are read 50 times a second while hooks run with batches under
way. A hook that calls `deleteOnExit` meets the check early.
