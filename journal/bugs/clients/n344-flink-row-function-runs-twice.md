# N344: The Flink sink calls a job's row function twice for one record

**Found by** an independent model-run test of the connectors' fixes. **It is open.**

The fix of [N309](n309-engines-widening-and-new-jar.md) caused it, so no release has it. After a drop and a widening, a function that numbers its rows stored wrong numbers in 200 of 400, with no error. The manual does not ask for a pure function.

**Cause.** Each writer's `offer` calls the function, and `write` calls it again if both refuse the row.

**Fix to try.** Make the row once in `Subtask.write`, and offer that to both writers.

**Test.** `test_a_row_that_needs_the_newest_schema_is_made_once` is expected to fail.
