# One sparse table that could not upload held up every checkpoint by 30 s

**Found by** an independent model-run test of [the fix that counts decoded rows](new-sparse-passes-fill-the-heap.md), which had caused it.

**How it showed.** The store throttled the folder of one sparse table of 400 partitions. In each of three bursts, 80 other sparse tables and a table of one row took 28 to 31 s.

**Cause.** The pass kept its `DecodingMemory` while it waited for uploads, and took it again at each retry. Other sparse passes queued behind it with their workers, and so filled the pool.

**Fix.** Rows that have waited a second for the store move to a second, smaller memory, if that has room. A pass whose last attempt failed starts there. A pass that has waited a second for such memory no longer counts as a worker.

**Rejected.** Failing the pass to free its rows. On a store that is merely slow it would never finish.

**Test.** Three cases of `WorkerPoolTest` fail with the three rules taken out. The simulator's lake makes too few steps to reach the timer in `Pass`, so only the finder's case has run that: the same bursts take 0.1 to 2.2 s.

**Cost.** Passes may hold a further eighth of `row-memory`, or one piece that is larger. If two such tables begin to fail at once, other sparse tables still wait for the second one's first failure.
