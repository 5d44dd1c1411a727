# N14: After a signal interrupted Python's `append`, `flush()` returned early

Found by an independent model-run test of the Python client. A job caught an exception from a signal handler, appended again,
flushed, and exited 0 without its last row.

**Cause.** `Outbox.put` posted the batch and then counted it. A signal between the two left the count of settled bytes ahead of
the count of queued bytes for good.

**Fix.** A batch is taken in one step, by linking it to a chain whose links carry the totals. The outbox holds no lock, so a
handler may also append and flush in the middle of an append. Whoever waits wakes the loop first, in case the signal came before
that. A frame that is interrupted between its batches fails the stream, since only its first rows are stored.

**Rejected.** Making an interrupted append always queue nothing. The exception can come after the last step, even in the caller's
own frame, so the promise is whole or nothing, and `next_offset` says which.

**The same kind, found by reading.** A job that caught Ctrl-C outside its `with` block exited 0 without the abandoned batches. So
did one whose handler called `sys.exit(0)` during the wait at exit. Both now exit 1 and say how far the stream is stored. A handler
that closed the client inside `Session.post` could wait for a lock that its own thread held; that is changed, without a test.

**Tests.** `python/tests/test_signals.py` raises at every line of the write path, and `test_unheard_exits.py` has the two exits.
They failed before the fix. The test of a handler that appends was not run on the old code. The script that showed the bug passes.

**Cost.** A job that catches Ctrl-C, loses batches to it and does not reopen its stream exits 1.
