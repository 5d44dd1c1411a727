# N50: a large batch on a slow link was sent again without end

**Found by** an independent model-run test of the wire protocol.

**How it showed.** At 600 KB a second, a batch of 9 MiB was never acknowledged while the same client sent small ones.

**Cause.** A connection whose ping is late is replaced, and the next gets twice the time if one batch seems to be the reason. Any acknowledgement
since the ping counted as proof that it was not. In Java, any quick ping also took the extra time back, even one that had left ahead of the batch.

**Fix.** Both clients give more time unless the bytes stored since the ping are at least those of the largest batch that waits. Java keeps
that time until a quick ping has travelled behind such a batch, or none waits.

**Tests.** `SlowUplinkTest`, and `test_so_it_is_if_small_batches_got_through_ahead_of_the_large_one` for Python, which had the first fault too. Both failed before the fix.

**Cost.** A connection that crawls under batches of very mixed sizes is replaced later.
