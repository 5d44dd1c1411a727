# N897: A Spark query that got past an equal first batch could not replay its own

**Found by** an independent model-run test of the fix of [N793](n724-spark-dated-once-refused.md), on real Spark. Each restart failed with "from another query". No release has it.

**Cause.** A shared cursor named its first query for good, so the new query's batches passed for the old one's.

**Fix.** It names the writer of its highest batch, the only one that Spark replays. [N611](n611-spark-once-after-a-deleted-folder.md) rejected that, but since [N861](n861-spark-once-after-a-folder-is-put-back.md) every query is refused at a lower one.

**Rejected.** Handing the name over at the equal batch. Of two running queries, the second would then take the first's later batches for its own.

**Test.** `test_spark.py::test_once_gives_a_batch_to_the_query_that_stored_it_after_an_equal_first_one` failed before.
