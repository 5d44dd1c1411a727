# A job that closed its client in an exit handler lost rows with exit 0

**Found by** an independent model-run test of the clients.

**How it showed.** With `atexit.register(client.close)`, or that as a Java shutdown hook, a job whose node had died stored none of 100 rows and exited 0. Without the handler it exited 1.

**Cause.** A failure that `close` raised counted as told. Python and the JVM only print what such a handler raises.

**Fix.** In Python, a failure that only an exit handler has seen does not count, as [for callbacks](callback-hides-a-failed-stream.md). In Java it counts unless it goes uncaught on that thread while the JVM ends.

**Tests.** Four cases of `test_what_an_exit_handler_raises_tells_nobody` and three of `ThrowingHooksTest` failed before the fix.

**Cost.** A Python exit handler that deals with a failure must `abandon()` the stream for the job to end well.

**What the fix missed.** A second model-run test of the clients lost the same 100 rows with exit 0 in two more ways, and found a stall.

| case | cause | fix | test |
| --- | --- | --- | --- |
| Python closes in `__del__`, in a `weakref.finalize` or in a generator that is dropped | Python only prints what these raise too, and they run before the exit | `sys.unraisablehook` is wrapped. If it gets the very error that told the job, the stream is owed again | five cases of `test_nor_does_what_a_finalizer_raises` |
| A Java hook closes on a pool's thread and throws the failure again | Only the thread that first saw the failure was watched | While the JVM ends, the default handler of uncaught exceptions is watched too | the "another thread" case of `ThrowingHooksTest` |
| In an exit handler, Python's `close()` spun for `connect_timeout` | A failed stream that a callback had fed stayed owed, and was flushed again and again | A stream that has failed is flushed once | `test_an_exit_handlers_close_does_not_wait_for_a_failed_stream` |

Each test failed before its fix. Looking for a finalizer on the stack was rejected: a job may also call `finalize` or close a generator itself, and then does hear.

A third test found errors that were wrapped in other ways: by `raise ... from` outside the `except` clause, in an `ExceptionGroup`, and as suppressed by a Java `try`. Those are now followed too.
Two cases of `test_so_does_a_failure_of_the_stream` and the "suppressed" case of `ThrowingHooksTest` failed before.

**Limits.** An error that [ends a Python thread](failure-ends-a-thread.md) or an asyncio task counts as heard, since the job may start that work again. So does one that a finalizer first looked at with `exception()`.
A job that replaces `sys.unraisablehook` without calling the earlier one is not covered. Nor is a Java hook with an exception handler of its own that closes on another thread.
