# A PySpark job that left its stream open succeeded without its rows

**Found by** an independent model-run test of the clients: exit 0 and 0 of 1,000 rows, while a node restarted.

**Cause.** The task returned with its batch queued, and Spark killed the worker at the job's end. [N67](n67-process-pool-executor.md) knew only Python's own pools.

**Fix.** In a task of Spark's, too, an `append` outside a `with` block waits for its acknowledgement.

**Test.** `test_so_does_a_task_of_spark` failed before the fix.

**Cost and limits.** Such appends do not overlap. Other frameworks that kill their workers are not known to the client.
