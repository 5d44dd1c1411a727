Superseded by [one ordinary shutdown hook](../../decisions/clients/one-shutdown-hook.md).

# One Java hook's last appends went unchecked while another added a temporary file

**Found by** reading, in an independent model-run test of [the check at the JVM's end](hook-appends-after-a-temporary-file.md).

**How it showed.** Hook A calls `deleteOnExit` while hook B keeps appending. After ten checks the gate opens for A. If B appended its last batch during the tenth check,
both hooks end, and the JVM follows A through the open gate. It exits 0 without that batch.

**Cause.** An append was held back while the gate was open, but not between the start of the last check and the opening.

**Fix.** It is held from the start of that check. A client's own thread is not, since the check waits for it. A JVM whose ending thread cannot be seen had the same gap at every check,
and now takes the same path. Holding appends during the JVM's own last check was rejected: no hook is left by then, and a daemon that waited with a lock could stop a callback.

**Test.** `JvmEndTest` steps both hooks through that order. It failed with the wait taken out.

**Cost.** Such an append waits for the batches before it. If it holds a lock that a callback needs, the check gives up after the connect timeout, and the JVM exits 1.
