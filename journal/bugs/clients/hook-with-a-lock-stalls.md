Superseded by [one ordinary shutdown hook](../../decisions/clients/one-shutdown-hook.md).

# A Java hook that appends under a lock stalls while another adds a temporary file

**Found by** an independent model-run test of the clients. It came with [the fix for two racing hooks](hooks-race-past-the-check.md).

**How it showed.** One shutdown hook appended while it held a lock that its futures' stages took. Another called `deleteOnExit`. Nothing moved for `connectTimeout`. The JVM then said that rows may not be stored, and exited 1.
A single hook that called `deleteOnExit` under such a lock did the same.

**Cause.** An append waited out the last check before the gate opened for a file. That check waited for the client's thread, which was in a stage, waiting for the appender's lock.

**Rejected.** If the append stops waiting and the gate still opens, the JVM can again exit 0 without that batch. If the gate stays shut after such an append,
a thread that never stops appending can keep the JVM from ever ending.

**Fix.** The wait was there only because the JVM might follow the file through the open gate. It is now held elsewhere for those 20 ms. The ending thread joins one hook at a time, and cannot return from that join
while another thread has the hook's monitor. `JoinedHook` asks the JVM which monitor that is, takes it, and asks again. Then the file is added with no check, and no append waits.

**A second fault,** which the new test showed. A virtual thread that called `deleteOnExit` was in no list of threads, so the gate stayed shut while any writer was unsettled, and the JVM hung for good.
After a second with nobody in sight, a dump of all threads is now searched. That needs a temporary folder that can be written.

**Tests.** In `HookLocksTest`, the shared lock and the file under a lock failed before the fix, and the job with virtual hooks hung. The finder's script stores every row on JDK 17 and 25.
`JvmEndTest` now runs its JVM without the management module, so that it still steps through the checks.

**What is left.** The JVM cannot be held so if it is joining a virtual thread, if a virtual thread ends it, if the hook keeps its own monitor, or without `java.management`. The checks then come first, as before, and such a lock
gives the stall and status 1. `KnownHookLocksTest` has the first case as a strict expected failure.

**Cost.** A hook may end 20 ms later. While a slow hook runs with a writer unsettled, threads are dumped once a second.
