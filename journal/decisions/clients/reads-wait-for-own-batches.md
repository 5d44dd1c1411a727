# A checkpoint, seal or scan waits for its own client's batches

**Problem.** `append` returns once a batch is queued, and a checkpoint covers only what was acknowledged. In an independent model-run
test a client that appended and then checkpointed lacked its own rows in 19 receipts of 20. The manual allowed it, and nobody expects it.

**Choice.** The read notes each stream's last batch when it is called, and goes on when those are stored. Later batches do not hold it,
so a stream that never pauses cannot starve it. Making `append` wait was the other way, and would end pipelining.

- A list of tables waits once, for all. In Java that keeps a node's seals in one request.
- A failure that nobody has heard of fails the read, also one from before the call. It fails one read only, or a job that has recovered could never checkpoint.
- In Java a read's future may be ignored like any other. So the failure is still reported by `close` and at the exit, until a `get` or `join` has thrown it.
- In Python the job is told on the thread that waits. A read that has timed out tells it nothing.
- A receipt and a `base_only` scan do not wait, since an acknowledgement would not change them.
- It is per client. Another client may be of another cluster with the same table names.

**Cost.** A client with nothing queued for the table sends the same calls as before.

**Tests.** Three shared scenarios, `checkpoint-after-*.json`; `test_own_batches.py`; `UnreportedLossesTest`.
