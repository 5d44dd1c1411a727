# N644: Python's `flush()` could return before the last batch's future was done

**Found by** the script of N14, run again on a crowded machine, in 1 of 40 jobs. The batch was stored, and the signal played no part.

**Cause.** The client's thread woke those who waited, and only then gave the future its result. A job that looked at `done()` in between was told no.

**Fix.** `flush` also waits for the future that is being completed, but not for its callbacks. Java's `flush` follows the newest batch's future, so by the code it has no such gap.

**Rejected.** Completing the future first. Its callbacks would then hold up `flush`, and a job that had the result could still find the batch unsettled.

**Test.** `test_a_future_is_done_when_flush_returns_however_late_the_clients_thread_is` failed first.
