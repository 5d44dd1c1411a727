# Python's `Client.close()` did not wait for what callbacks appended

**Found by** reading, in an independent model-run test of [the same wait at the exit](callback-appends-at-the-exit.md).

**How it showed.** A job sent each batch from the callback of the one before, and left its client's `with` block. `close()` returned with one row of five stored.
Only the end of the process said so, with status 1, and the job had by then carried on as if all were well.

**Cause.** `close()` made its list of batches once, waited for those, and stopped the client's thread.

**Fix.** It lets the callbacks run, those of failed batches too, and goes round again for the streams that a callback has appended to. It raises if such a batch fails, or
if the chain is still going after `connect_timeout`.

**Test.** All five cases of `test_closing.py` failed before the fix.

**Cost.** Callbacks that append for ever delay `close()` by `connect_timeout`. Closing the stream ends them at once, since `append` then refuses their rows, but [they must catch that](refused-append-only-logged.md).
