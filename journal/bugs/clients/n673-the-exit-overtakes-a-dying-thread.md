# N673, N795: The JVM's exit overtook a thread that a stream's failure was ending

**Found by** an independent model-run test of [K112's fix](k112-failure-ends-a-java-thread.md). A job that closed its executor of virtual threads and returned could exit with 0.

**Cause.** A pool counts a task as done before the thread's handler has run, so the client's hook could look too early.

**Fix.** The hook first waits for the threads at which a failure was thrown, for a second in all.

**Test.** The case "late daemon" of `EndedThreadsTest.itFailsTheJvmToo`, which fails with the fix undone. Its thread calls its handler only once the hook waits for it.
It holds its own monitor meanwhile, which `join` needs, so the hook's second cannot run out.

**A thread that only read a future (N795).** A later test found the same race there, since nobody knows that thread. The hook now waits out its second if a failure was thrown at any worker.
`theExitLingersThoughTheWorkerHasGone` failed first. A thread that takes longer to die is still missed.
`aThreadThatIsSlowToDieFailsTheJvmToo` is its expected failure. Its daemon never gets past a `finally` block, so no timing is involved.

**Cost.** The exit takes a second longer after a stream's failure in a worker.
