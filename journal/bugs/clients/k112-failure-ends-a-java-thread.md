# A failure that only ended a Java thread lost its rows with exit 0 (K112)

**Found by** an independent model-run reading of the journal and the manual.

**How it showed.** A thread appends in a `try` statement to a stream that is then fenced. The JVM prints the thread's error, and exits with 0. No row had been acknowledged.

**Cause.** A failure counted as reported once it was thrown on any thread.

**Fix.** A thread at which a failure is thrown gets a handler for uncaught exceptions, unless it has one. If the error ends the thread, it is taken back just as one that ends a stage, so the client's `close` or the exit fails.
A job's own handler, for the thread or as the default, counts as catching it.

[Python's first fix](failure-ends-a-thread.md) raised false alarms. Two of its three jobs are spared here: the refusal of a closed writer does not count, nor does the failure of a writer whose successor has been asked where to resume.

**Test.** `EndedThreadsTest`, whose two losses failed first.

**Cost.** The third job now exits with 1. Its worker hands the error over and throws it too, and the job neither resumes nor abandons the stream.

**Left.** An error that lies in a future of the job's own [cannot be seen](k112-k113-losses-that-no-library-sees.md).
