# N726, N727: A Java thread that died of a future's error gave exit 0

**Found by** an independent model-run test of [K112's fix](k112-failure-ends-a-java-thread.md). 0.3.0 has it too.

**Cause.** Only the thread at which the writer threw was watched. A future passed the error to another, which died.

**Fix.** After a failure on any worker, the client sets the JVM's default handler if there is none. An error that ends a thread takes back what was thrown at that thread and at the worker.

**Test.** The case "reader of a future" of `EndedThreadsTest.itFailsTheJvmToo`, which failed first.

**Cost.** That handler stays for the life of the JVM. It prints as the JVM would.

**Parallel streams.** One passes on a single worker's error, and the others counted as heard. Taking back every thread's would fail a job that did catch the error, and miss a worker that fails later.
So once a failure has ended a thread, nothing that is thrown in a fork-join pool counts, before or afterwards. `whatAForkJoinPoolDiscardsIsNotHeard` failed first.
A job that catches the failure in such a pool, while another thread dies of it, now exits with 1 unless it resumes or abandons the stream.

**Left.** An error that another kind of worker leaves in the job's own future still counts as heard, since [that looks like catching it](k112-k113-losses-that-no-library-sees.md).
`aFailureOfTwoWorkersIsReportedThoughOneErrorIsDiscarded` is expected to fail.

**N727.** The same test found that reopening the stream, as the changelog advised, still gives exit 1. That is meant, and the advice was short of `cursor()` or `nextOffset()`.
A job that opens the stream for each piece of work reopens it without resending anything, and would exit with 0 without the dead worker's rows.
Python, which took any reopening, [did just that](n833-any-reopening-excused-a-python-worker.md). So this is no open bug, and `openingTheStreamAgainIsNotResumingIt` holds the rule.
