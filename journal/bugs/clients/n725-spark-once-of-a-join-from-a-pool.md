# N725: Spark's `once` skips a new query's `lookup.join(batch)` that a pool writes

**Found by** an independent model-run test of the fix of [N692](n692-spark-once-from-a-thread.md), on real Spark. It is open, and 0.3.0 does the same.

**Cause.** The writer finds the query by the frame's session, and a join has that of its left side. So N692's open case is wider than the manual said.

**No code was tried.** The writer does not see the plan that feeds it. `batch.join(lookup)` or `inheritable_thread_target` avoids it, and the manual now names the case.

**Test.** The case `joined` of `test_spark.py::test_once_knows_a_new_query_however_its_batch_is_written` is expected to fail.
