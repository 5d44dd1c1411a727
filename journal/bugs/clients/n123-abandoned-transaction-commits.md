# N123: A Python transaction that was abandoned during `append` committed its cursor without its rows

**Found by** an independent model-run test of the clients.

**How it showed.** The README's job, with a SIGTERM handler that called `abandon`, stored none of 300,000 rows, moved its cursor and exited with 0.

**Cause.** One field said both "a step is unfinished" and "it has ended". A handler runs on the thread that holds the lock, so `abandon` got in, and the step then cleared the field.

**Fix.** The end has a field that nothing clears. That alone, which the finder proposed, left a gap: an `abandon` between `commit`'s check and its taking of the rows gave it an empty part. So a step takes its part first and checks afterwards.

A lead of the same finder's was true as well. A failed `append` left the transaction usable if its count of rows was unchanged, but after a new column it sends the rows that it holds before it counts any. It now goes by a counter that rises before every change.
The lead that `_decode` swallows a handler's `TimeoutError` was left: the scan then has the node decode the file, and gives the right rows.

**Test.** `test_interrupted_transactions.py` raises, abandons or commits at every line of the transaction and its part, for small and staged commits. The cases that abandon, and the lead's, failed first. The finder's script passes.

**Cost.** An `append` during which the transaction is ended now raises.
