# A job that closed its client in an exit handler lost rows with exit 0

**Found by** an independent model-run test of the clients.

**How it showed.** With `atexit.register(client.close)`, or that as a Java shutdown hook, a job whose node had died stored none of 100 rows and exited 0. Without the handler it exited 1.

**Cause.** A failure that `close` raised counted as told. Python and the JVM only print what such a handler raises.

**Fix.** In Python, a failure that only an exit handler has seen does not count, as [for callbacks](new-callback-hides-a-failed-stream.md). In Java it counts unless it goes uncaught on that thread while the JVM ends.

**Tests.** Four cases of `test_what_an_exit_handler_raises_tells_nobody` and three of `ThrowingHooksTest` failed before the fix.

**Cost.** A Python exit handler that deals with a failure must `abandon()` the stream for the job to end well.
