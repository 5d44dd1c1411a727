# `System.exit` in a Java callback hung for 30 s and lost its status

**Found by** an independent model-run test of the check at the JVM's end, against the released build, which exits at once.

**How it showed.** A job whose `whenComplete` called `System.exit(3)` on `stream_fenced` exited with 1, and after 30 s if it had more batches under way.

**Cause.** A failure counted as seen only when its handler returned, which this one never does. And the check waited for the client's thread, which was
itself waiting for the JVM to end.

**Fix.** The thread that ends the JVM marks the failures whose handlers it is in as seen. If it is a client's thread, that client's other batches are given up at
once, and the JVM says so and exits with 1.

**Tests.** `ShutdownHooksTest.aHandlerThatExitsHasSeenItsFailure` and `anExitOnTheClientsThreadDoesNotWaitForThatThread` failed before the fix. The finder's script exits 3 in
under a second, on JDK 17 and 25.

**Cost.** A thread-local look-up for each handler. Batches under way at such an exit still cannot be stored.
