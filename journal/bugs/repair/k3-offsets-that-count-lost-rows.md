# K3: after `accept-loss`, offsets counted rows that were given up

Known from the project's second review, and reproduced by an independent model-run test of the operator's tools.

**How it showed.** A stream resumed at offset 5, and rows 0 to 4 were gone.

**Cause.** A snapshot counts rows that it leaves to a later record, and a tablet counts rows that only its home's version holds. Either can be lost.

**Fix.** No offset can be put right: nothing says whose rows are gone, and later batches may have survived. So every stream of that tablet
that has rows is stopped. Opening it fails with `stream_fenced`, its offset, and the command that deletes it. The mark is a writer
and an epoch in the stream's entry, so the format is unchanged.

A home that had lost versions used to be told that it held the missing generations, and `verify` faulted its base table for ever.
The tablet now offers them again as one empty merge. Renumbering the tablet's generations was rejected, because a stale owner's offer
could then publish a file twice.

**Tests.** `test_lost_log.py`, `test_accept_loss.py` and `MendingTest`. The script does not expect the refusal, and ends on it without a verdict.

**Cost.** Streams of that tablet which lost nothing are stopped too.

**A run that was killed** had stopped some streams, so the next found nothing wrong with them and did not name their tables. It now names every table
that has a stopped stream (`SalvageTest`).
