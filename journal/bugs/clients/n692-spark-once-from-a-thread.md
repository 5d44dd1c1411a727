# N692: Spark's `once` still skipped a new query's batches from another thread, or if the id followed a digit

**Found by** an independent model-run test of the fix of [N611](n611-spark-once-after-a-deleted-folder.md), on real Spark.

**Cause.** The query's and the batch's ids were read from the thread's properties, which a pool's threads lack. And only a shared cursor named its query, while `f"clicks_v2{batch_id}"` gets one of its own.

**Fix.** The writer finds the query by the frame's session, which Spark makes for each query. Any cursor names its query if the text holds the batch's id.

**Test.** `test_spark.py::test_once_knows_a_new_query_however_its_batch_is_written` failed before, as `glued` and `pooled`.

**Cost.** It uses Spark's internal `StreamExecution`, and falls back on the thread's properties. It also refused every dated text on a rerun, which is [N724](n724-spark-dated-once-refused.md).

**The rest.** A frame of the outer session, written by another thread, was still skipped. The fix of [N725](n725-spark-once-of-a-join-from-a-pool.md) covers it.
