# N233: A running Flink job failed for good when a column was renamed

Found by an independent model-run test of the connectors. A Spark query did the same, and so did a drop.

**Cause.** Each checkpoint or epoch was a new writer, which knows only the current names.

**Fix, in part.** `OpenNames` keeps the names from the first row for as long as a subtask or a query runs. If one of them passes to another column, it takes the current names, as before.

**Left.** After a failover the job is a new writer, and fails by name until it is changed. No row is lost. Keeping the names in Flink's state would also hold a *changed* job to them.

**Tests.** `test_a_running_job_carries_on_through_a_rename` in `test_flink.py`, and `test_a_running_query_carries_on_through_a_rename` in `test_spark.py`, failed before the fix. The case with a failover is marked as expected to fail.
