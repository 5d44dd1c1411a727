# Passes that waited for one bucket kept all others out of the pool

**Found by** an independent model-run test of the core, on real nodes with two buckets.

**How it showed.** One bucket was killed, and jobs asked to checkpoint 32 tables whose logs it held. A table with its log and files in the other
bucket was still `queued` two minutes later, with no worker running. When the bucket was only throttled, such tables' checkpoints went from 0.3 s to 50 s.

**Cause.** A pass keeps its part of the pool's memory until it has committed, and all buckets shared that memory. A pass starts ahead of its seal, so it
also starts in a shard whose log is lost, and a log write is tried for ever. Uploads to a throttled bucket gave the memory back, but
slowly, and the next in order of due time was mostly another such pass. Each bucket did have its own queue of requests, behind this shared one.

**Fix.**

- In `Room`, one of several buckets gets half of the memory at most. Its further passes step aside, and keep their due times. A pass that is too large for
  the rest may start beside files that only wait for one other bucket.
- In `Merger`, a shard whose log write has taken 6 s starts no pass. Those that have stored their files leave the pool, and commit when the log moves.

A share for each pair of a log's bucket and a file's bucket was thought of first. One lost bucket is in many pairs, which together would have filled the pool again.

**Tests.** The two cases of `SharedFateTest` about the pool fail without the fix. `WorkerPoolTest` has the shares.

**Cost.** A burst that goes wholly to one of several buckets has half the memory. Passes can hold one large pass's files more than before. Checkpoints
can wait 7 s when a log is lost, and a second more when it returns. Workers are not shared out by bucket: a pass of very many files keeps its worker while
they go up, as every pass does without `overlap-commits`.
