# N891, N895: Spark's `once` took an idle query for the writer

**Found by** an independent model-run test of the fix of [N725](n725-spark-once-of-a-join-from-a-pool.md), on real Spark. Beside an idle `foreachBatch` query, a new query's batch was still skipped (N891). Beside two, a batch job's repeat was refused (N895).

**Cause.** Any query whose trigger was active counted as a possible writer, but a trigger is active while it polls its source too.

**Fix.** A query counts only until its batch is in its commit log.

**Rejected.** Refusing whenever a possible writer is not noted. It would stop a query that replays a batch beside a new one.

**Test.** `test_spark.py::test_once_takes_no_query_that_waits_for_input_for_the_writer` failed before.

**Cost.** A write with `once` looks into the commit log of each running `foreachBatch` query.
