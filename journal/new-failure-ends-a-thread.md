# A failure that only ended a Python thread lost its rows with exit 0

**Found by** trying a lead of an independent model-run test of the clients.

**How it showed.** A thread appended in a `with` block to a stream that was then fenced. Python printed the thread's error, and the job exited 0 with no row stored.

**Cause.** A failure counted as heard once it was raised on any thread.

**Fix.** `threading.excepthook` is wrapped, unless the job has set its own. If every error that told of a failure has ended a thread, the client's `close()` or the exit reports it.
The errors are counted, so one thread that dies cannot undo what another has handled. Opening the stream again settles it, since a job may restart its workers.

**Tests.** The three cases of `test_and_one_that_only_ends_a_thread` with status 1 failed before the fix.

**Where the line is.** An error that the job's own code caught, or its own hook, is the job's affair, even if it was dropped. One that only Python or a future holds is not.

**What is left.** `test_and_the_error_of_work_that_nobody_waits_for` is a strict expected failure for each of these.

| case | why |
| --- | --- |
| the error lies in an asyncio task, or in the future of a thread pool, at which the job never looks | A pool's future has no hook, and asyncio's is the job's own handler for each loop. Not counting errors that are raised there would fail the jobs that do look |
| a refusal, such as a bad row's, ends a thread | Failing the stream, as for a callback, would stop the other threads that share it. Those rows were never taken, and Python prints why |

**Cost.** A job whose thread dies of a failure, and that makes up for it in another way, must `abandon()` the stream to exit 0.
