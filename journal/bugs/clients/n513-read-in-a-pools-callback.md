# N513: A job that reads its error in a pool's callback exits with 1

**Found by** an independent model-run test of K112's fix, which caused it. **It is still open,** and has no test. The job stored its rows on another stream, and exits with 0 under 0.3.0.

**Cause.** A pool runs callbacks on the failed task's thread, whose reads do not count.

**Tried.** Counting a read on any thread once the pool has caught the error was part of [N512's change](n512-more-workers-end-unheard.md), and was left out with it. We kept K112's fix, since a false alarm is better than a silent loss.
