# N513: A job that read its error in a pool's callback exited with 1

**Found by** an independent model-run test of K112's fix, which caused it. The job stored its rows on another stream, and exits with 0 under 0.3.0.

**Cause.** A pool runs callbacks on the failed task's thread, whose reads did not count. That rule is for a worker that logs its error and raises it again.

**Fix.** A read on that thread counts once the pool has caught the error. It came with [N512's fix](n512-more-workers-end-unheard.md).

**Test.** The cases with `with_callback` in `test_logged_errors.py`, of which the read failed first.
