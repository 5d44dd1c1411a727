# A failure that only ends a Python thread loses its rows with exit 0 (open)

**Found by** trying a lead of an independent model-run test of the clients. It is still open: a fix was made and undone.

**How it shows.** A thread appends in a `with` block to a stream that is then fenced. Python prints the thread's error, and the job exits 0 with no row stored. None was acknowledged.

**Cause.** A failure counts as heard once it is raised on any thread.

**What was tried.** `threading.excepthook` was wrapped. If every error that told of a failure had ended a thread, the client's `close()` or the exit reported it, unless the stream was opened again.
A second independent test then found three jobs that stored every row and exited 1.

| job | could it be told from a loss? |
| --- | --- |
| a watchdog replaces a slow worker, which wakes later and is fenced | Only by excusing every stream that its own process fences. That also excuses two workers that share a name by mistake |
| a daemon thread appends after its client has closed | Yes |
| a worker hands its error to the main thread and raises it too | No: the client cannot see the main thread read a list |

Those jobs follow the manual, and a scheduler that reruns one may store its rows twice. The old fault at least prints its error, so the hook was removed.

**Tests.** The last three cases of `test_but_a_job_may_outlive_a_thread_that_failed` failed with the hook.
`test_and_the_error_of_work_that_nobody_waits_for` is a strict expected failure for the thread, and for each of these.

| case | why |
| --- | --- |
| the error lies in an asyncio task, or in the future of a thread pool, at which the job never looks | A pool's future has no hook, and asyncio's is the job's own handler for each loop. Not counting errors that are raised there would fail the jobs that do look |
| a refusal, such as a bad row's, ends a thread | Failing the stream, as for a callback, would stop the other threads that share it. Those rows were never taken, and Python prints why |
