# N309: Running jobs missed a widening after a drop, and a Flink job of 0.3 failed on the new jar

An independent model-run test of the connectors found both. The fixes of N233 and N117 caused them, so no release had them.

**The widening.** After any rename or drop, a job stayed in the last schema before it. Now typed rows take the newest schema whenever they fit it.
Flink's rows by name have no type to check, so a second writer takes those that only the newest schema can hold.

**The jar.** A TaskManager reads the job's graph as the old jar serialized it, which left the new fields null or false. Those values now mean the old behaviour.

**Tests.** These failed before: `test_a_running_query_sees_a_widening_that_follows_a_drop` in `test_spark.py`, its twin in `test_flink.py`, and `test_a_job_that_the_last_release_submitted_runs_on_this_ones_jar`.

**Since.** The second writer caused [N344](n344-flink-row-function-runs-twice.md). And a query with a former name still failed on a later widening, on a column that was dropped and added again, and on that name in its `replace` filter.
Both special cases gave way to [one rule for names](../../decisions/clients/connectors-follow-names.md). The three cases of `test_a_query_with_a_former_name_carries_on_through_more` failed before.
