# A done-callback that called `result()` made a Python job exit 0 without its rows

Found by an independent model-run test of the clients: a fenced stream, 0 of 100 rows, and only a line in the log.

**Cause.** Any look at a failed future counted as telling the job, but what a callback raises is swallowed.

**Fix.** A look from a callback no longer counts, so the client's `close()` or the exit reports the failure.

**Test.** `test_a_failure_that_only_a_callback_saw_fails_the_process` failed before the fix. The tester's script passes.

**Cost.** A job that handles failures only in callbacks must also `abandon()` or `close()` the failed stream to end well.
