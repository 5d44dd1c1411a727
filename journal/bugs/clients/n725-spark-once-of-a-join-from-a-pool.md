# N725, N752: Spark's `once` skipped a new query's batches from a pool, and under Spark Connect

**Found by** independent model-run tests on real Spark: N725 with `lookup.join(batch)` from a pool, and N752 with the manual's own text under Spark Connect. 0.3.0 does the same.

**Cause.** The writer found the query by the frame's session or the thread's properties. A join has the session of its left side, and Connect's calls have neither. It is also what [N692](n692-spark-once-from-a-thread.md) left open.

**Fix.** Such a write may belong to any query that is in `foreachBatch` at that moment and whose batch's id the text holds. The cursor notes all of those. A repeat fails if it has such queries and none of them is noted.

That alone took two queries in the same batch for one, and gave each batch under Connect a name. So the writer first reads the write's plan, where a batch is a leaf that holds its query's session.
Only collected rows lack that link. Two queries that share a text, collect their rows and are in the same batch at once still cannot be told apart.

**Tests.** The cases `joined` and `unrelated` of `test_spark.py::test_once_knows_a_new_query_however_its_batch_is_written` failed before, as did `test_once_tells_apart_two_queries_that_are_in_the_same_batch`. `test_once_lets_a_pool_replay_a_batch_and_a_job_repeat_itself_beside_other_queries` guards against refusals.
Connect was checked with the finder's script, since the tests' Python has no gRPC.

**Cost.** A batch job's repeat is refused if both its runs met different queries in a batch whose id ends a number of its text. Such a write still takes a name of its own, so that two drivers never choose different ones.
