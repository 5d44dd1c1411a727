# N672: A Java thread that closed its writer in `finally` still gave exit 0

**Found by** an independent model-run test of [K112's fix](k112-failure-ends-a-java-thread.md).

**Cause.** The failure was thrown twice, and Java discarded the first error when `close` threw. Only the second was taken back, so the first seemed to have been caught.

**Fix.** If a writer's failure ends a thread, nothing that the writer threw on that thread counts.

**Test.** `EndedThreadsTest.soIsOneThatAFinallyBlockReplaces`. The finder's script showed the fault first, and the test fails with the fix undone.

**The common pool.** Its threads ignore a handler of their own. There the client sets the JVM's default handler instead, if there is none. That case of `itFailsTheJvmToo` failed first.
