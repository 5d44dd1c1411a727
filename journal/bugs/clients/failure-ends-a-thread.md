# A failure that only ended a Python thread lost its rows with exit 0 (K112)

**Found by** trying a lead of an independent model-run test of the clients.

**How it showed.** A thread appends in a `with` block to a stream that is then fenced. Python prints the thread's error, and the job exits 0 with no row stored. None was acknowledged.
In a pool's future that nobody reads, the error is not even printed.

**Cause.** A failure counted as heard once it was raised on any thread.

**A first fix was undone.** It wrapped `threading.excepthook`, and so saw no pool or task. A second independent test then found three jobs that stored every row and exited 1.

**Fix.** No hook is needed, since a traceback begins where its error was last caught. The client keeps the errors that it raised in threads and tasks, and judges them at the exit.
The exit fails if each of them only ended its worker. The three jobs are told apart as follows.

| job | how |
| --- | --- |
| a watchdog replaces a slow worker, which wakes later and is fenced | The job has asked a later writer for its cursor or offset, or opened one since the failure |
| a daemon thread appends after its client has closed | That is a refusal, and no batch was lost |
| a worker hands its error to the main thread and raises it too | The error records the threads that read its code, message or text |

**Tests.** `test_an_error_that_only_ends_a_worker_fails_the_job`, whose six losses exited 0 before. `test_but_a_job_may_outlive_a_thread_that_failed` is unchanged.

**Cost.** A job that only tests whether a worker's `exception()` is set, and neither reopens nor abandons the stream, now exits 1.

**Limits.** An error counts as heard if the job has its own `threading.excepthook`, or if a pool's task catches it and raises another. [N512](n512-more-workers-end-unheard.md) changed when errors are judged.
