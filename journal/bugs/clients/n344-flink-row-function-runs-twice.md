# N344: The Flink sink calls a job's row function twice for one record

**Found by** an independent model-run test of the connectors' fixes.

The fix of [N309](n309-engines-widening-and-new-jar.md) caused it, so no release has it. After a drop and a widening, a function that numbers its rows stored wrong numbers in 200 of 400, with no error. The manual does not ask for a pure function.

**Cause.** Each writer's `offer` calls the function, and `write` calls it again if both refuse the row.

**Fix.** The second writer is gone. A subtask writes in the newest schema, by [one rule for names](../../decisions/clients/connectors-follow-names.md).

**Tests.** `test_a_row_that_needs_the_newest_schema_is_made_once` failed before.
