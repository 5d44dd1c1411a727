# N117: After one Flink run with `allow-rewind`, an older savepoint doubled rows without it

Found by an independent model-run test of the connectors.

**Cause.** A job with that option took a new transaction name. The old name's cursor then stood still, so its last savepoint looked like the latest for ever.

**Fix.** The job keeps the name, and counts on from the table's number. Its first commit overtakes every earlier savepoint, and stops a first job that is still running.
The option excuses only a restored commit of another job. One of the job's own that meets a rival's fails it.

**Rejected.** Marking the old name as superseded races with the restored commit, and condemns the latest savepoint even if the new job stores nothing.

**The same kind, from that test's leads.**

| lead | result |
| --- | --- |
| One graph is run twice, and the second run's commits are skipped | Flink 2 refuses the second run itself. For 1.20, the job's name now holds Flink's id too |
| A failover has lost its checkpoints | The gatherer now checks the cursor even without state. There is no test |
| At-least-once checkpoints | They were accepted, and are now refused when the job is submitted |

**Tests.** In `test_flink.py`, the two `test_a_job_that_may_rewind_…` and `test_checkpoints_that_could_repeat_rows_are_refused` failed before the fix.
So did `test_a_graph_that_is_run_twice_is_two_jobs`, though N116 alone would have failed it.

**Left.** A name that a job of 0.3 has already left stays restorable. **Cost.** Every start of a job lists the table's transactions.
