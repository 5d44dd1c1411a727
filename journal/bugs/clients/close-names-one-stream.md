# Python's `Client.close()` named only the first of several failed streams

**Found by** trying a lead of an independent model-run test of the clients.

**How it showed.** Two streams were fenced, each with a batch queued. The job caught the error of `close()`, which named one, and exited 0. Nothing ever named the other.

**Cause.** Each stream's flush counted its failure as heard, and only the first was raised.

**Fix.** One error names every stream and says how far it is stored. Its code is the first's, and its cause is a group of them all.

**Rejected.** Leaving the others unheard. A job that catches the error and resumes all its streams would then exit 1.

**Test.** `test_every_failed_stream_is_named` failed before the fix.

**Cost.** None.
