Superseded by [one ordinary shutdown hook](../../decisions/clients/one-shutdown-hook.md).

# A Java hook lost what it appended after `File.deleteOnExit`, with exit 0

**Found by** an independent model-run test of [the check after every hook](java-hooks-joined-and-halted.md).

**How it showed.** A hook appended, marked a temporary file, appended again and ended. In one run of two, the last row was not stored and nothing was said.

**Cause.** To let `deleteOnExit` through, the check gave the monitor up for 20 ms, and still counted as holding it. The second append returned at once, the
hook ended, and the JVM passed in the same gap.

**Fix.** A caller of `deleteOnExit` is let through when nothing is left to check, so its next append takes the monitor anew. If other threads keep appending, it is let
through after ten checks, and an append in that gap waits until the monitor is held again.

Rejected: holding appends back for the whole check, since a callback may need a lock that the appender holds.

**Test.** `ShutdownHooksTest.whatAHookAppendsAfterMakingATemporaryFileIsCheckedToo` failed before the fix. The finder's script stored every row in six runs of six, on JDK 17 and 25.

**What is left.** By reasoning only: a second hook that appends all through those ten checks, makes its last append during the tenth, and is the last to end, within that gap.

**Cost.** `deleteOnExit` can wait for ten acknowledgements in a row while the JVM ends.
