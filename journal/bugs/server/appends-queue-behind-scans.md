# Log writes waited in the queue of scans' reads

Found by an independent model-run test of the fix for [K1](../repair/k1-writes-into-a-restored-bucket.md), which brought it in. It was never released.

**How it showed.** While scans kept a bucket at its limit of reads, an append to another table took 22 s. The last release took 2 to 3 s.

**Cause.** Each log write waits for reads of the objects before it, and those were ordinary range reads, which queue.

**Fix.** `ObjectStore.peek` skips the queue, like the read that settles a write. So does `peekAfter`, the listing that the first write after a trim needs.

**Test.** `ReadBackTest` writes after a trim with a thousand reads stuck in the queue, and timed out before. The script now passes.

**Cost.** At a bucket's limit, scans give way to these reads. The store can still refuse them, and they are then sent again.
