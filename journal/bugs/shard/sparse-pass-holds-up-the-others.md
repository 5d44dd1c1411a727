# K139: one sparse table that could not upload held up every checkpoint by 30 s

**Found by** an independent model-run test of [the fix that counts decoded rows](sparse-passes-fill-the-heap.md), which had caused it.

**How it showed.** The store throttled the folder of one sparse table of 400 partitions. In each of three bursts, 80 other sparse tables and a table of one row took 28 to 31 s.

**Cause.** The pass kept its `DecodingMemory` while it waited for uploads, and took it again at each retry. Other sparse passes queued behind it with their workers, and so filled the pool.

**Fix.** Rows that have waited a second for the store move to a second memory, if that has room for them. A pass that has waited a second for such memory no longer counts as a worker.

**Rejected.** Failing the pass to free its rows. On a store that is merely slow it would never finish.

**A wrong first version** had two faults, which a new model-run test of it found. The second memory, like the first, took a piece of any size while it was empty, so two large ones ended a node of 256 MiB.
And passes that had failed started there, so a sound bucket's table that had failed once queued behind a lost bucket's.

**Test.** Three cases of `WorkerPoolTest` fail with the two rules, or the limit, taken out. The simulator's lake makes too few steps to reach the timer in `Pass`, so only the finder's case has run that: the same bursts take 0.1 to 2.2 s.

**Cost.** Passes may hold a further third of `row-memory`. A piece is about 100 MB at most, so that is one such table on a heap of 2 GiB, and six from 6.5 GiB. Beyond that, and on smaller heaps,
other sparse tables of its bucket still wait for it. Dense ones do not. `WorkerPoolTest` holds that as an expected failure.

**Considered later, and not built:** putting the decoded rows down, and making the same steps again when the upload ends. The steps do repeat exactly. But each such pass still holds two steps' files, up to 16 MiB,
and must stop counting as a worker. So it moves the limit about sixfold, and removes it only if the uploads are cancelled too, which on a slow store is the rejected failure again.
