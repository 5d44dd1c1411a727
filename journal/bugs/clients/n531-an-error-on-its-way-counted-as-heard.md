# N531: An error that was still leaving its worker counted as heard

**Found by** reading, after the test of 200 pooled tasks in `test_logged_errors.py` had once exited with 0.

**Cause.** K112's fix keeps 64 errors, and judged the oldest as it let that go. If its thread had not yet unwound, or another thread was letting it go too, it looked as if the job had caught it.

**Fix.** A thread lets go only of its own errors, and of those whose threads have ended.

**Test.** `test_worker_races.py` failed first.

**Cost.** Each live thread may keep some errors more.
