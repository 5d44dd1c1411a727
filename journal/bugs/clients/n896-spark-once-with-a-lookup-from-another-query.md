# N896: Spark's `once` took the query that made a lookup for the writer

**Found by** an independent model-run test of the fix of [N752](n725-spark-once-of-a-join-from-a-pool.md), on real Spark. A new query that joined its batches to another query's frame was skipped in 2 of 8 tries. No release has the cause.

**Cause.** The plan held batches of both queries, and the writer took the first in a hash map.

**Fix.** The frame and the plan only choose among the queries that are in a batch whose id the text holds. If several remain, the thread decides, or all are noted.

**Test.** `test_spark.py::test_once_takes_no_query_that_made_a_lookup_for_the_writer`. It passed in its one run before the fix, where the order of random ids decided. The finder's script now refuses all 8 tries.
