# A Java hook that appends under a lock stalls while another adds a temporary file

**Found by** an independent model-run test of the clients. It came with [the fix for two racing hooks](new-hooks-race-past-the-check.md), and is still open.

**How it showed.** One shutdown hook appends while it holds a lock that its futures' stages take. Another calls `deleteOnExit`. Nothing moves for `connectTimeout`. The JVM then says that rows may not be stored, and exits 1.

**Cause.** An append waits out the last check before the gate opens for a file. That check waits for the client's thread, which is in a stage, waiting for the appender's lock.

**No fix.** Two were considered, and neither was tried. If the append stops waiting and the gate still opens, the JVM can again exit 0 without that batch. If the gate stays shut after such an append,
a thread that never stops appending can keep the JVM from ever ending. A loud failure is better than either.

**Test.** `KnownHookLocksTest` is a strict expected failure. Its node answers only while the hook holds the lock and is about to append, so every check meets an append, at any speed. The same job passes when its stages take another lock.

**Cost.** Such a program must append outside the lock.
