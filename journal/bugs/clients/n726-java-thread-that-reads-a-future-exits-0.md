# N726, N727: A Java thread that died of a future's error gave exit 0

**Found by** an independent model-run test of [K112's fix](k112-failure-ends-a-java-thread.md). 0.3.0 has it too.

**Cause.** Only the thread at which the writer threw was watched. A future passed the error to another, which died.

**Fix.** After a failure on any worker, the client sets the JVM's default handler if there is none. An error that ends a thread takes back what was thrown at that thread and at the worker.

**Test.** The case "reader of a future" of `EndedThreadsTest.itFailsTheJvmToo`, which failed first.

**Cost.** That handler stays for the life of the JVM. It prints as the JVM would.

**Left.** If several workers get the failure and only one error is passed on, as in a parallel stream, the others count as heard.
Taking back every thread's was judged and not tried: it would fail a job that did catch the error, and miss a worker that fails later.
`aFailureOfTwoWorkersIsReportedThoughOneErrorIsDiscarded` is expected to fail.

**N727.** The same test found that reopening the stream, as the changelog advised, still gives exit 1. That is meant, and the advice was short of `cursor()` or `nextOffset()`.
A job that opens the stream for each piece of work reopens it without resending anything, and would exit with 0 without the dead worker's rows.
