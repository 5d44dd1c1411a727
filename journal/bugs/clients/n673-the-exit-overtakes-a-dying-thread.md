# N673: The JVM's exit overtook a thread that a stream's failure was ending

**Found by** an independent model-run test of [K112's fix](k112-failure-ends-a-java-thread.md). A job that closed its executor of virtual threads and returned could exit with 0.

**Cause.** A pool counts a task as done before the thread's handler has run, so the client's hook could look too early.

**Fix.** The hook first waits for the threads at which a failure was thrown, for a second in all.

**Test.** Only the finder's script, which runs the job 20 times. A test of this race would depend on timing.

**Cost.** The exit takes a second longer if such a thread still lives.
