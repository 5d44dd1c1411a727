# N233: A running Flink job failed for good when a column was renamed

Found by an independent model-run test of the connectors. A Spark query did the same, and so did a drop.

**Cause.** Each checkpoint or epoch was a new writer, which knows only the current names.

**Fix.** `OpenNames` notes the schema that a job or query began with, and it may use those names by [one rule for names](../../decisions/clients/connectors-follow-names.md).
Flink keeps that in its checkpoints together with the job's id, so a failover keeps the names, and another job that is restored from it does not. A Spark query that is started again is likewise a new writer.

**Tests.** `test_a_running_job_carries_on_through_a_rename` in `test_flink.py`, with and without a failover, and `test_a_running_query_carries_on_through_a_rename` in `test_spark.py`, failed before the fix.

**Cost.** A subtask without rows reads the table at its first checkpoint. A failover before any checkpoint still starts with the current names.
