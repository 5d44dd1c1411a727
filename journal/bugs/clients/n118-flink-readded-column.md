# N118: After a column was dropped and added again, Flink stored new rows with null in it

Found by an independent model-run test of the connectors. It took rows few enough to be carried to their commit.

**Cause.** The commit moves carried rows to the latest schema by column id, on the assumption that they predate any change. No node had seen them, so nobody checked that.

**Fix.** `TaskWriter.finish` looks at the table again, and fails with `schema_conflict` as a node would. Flink then makes the rows again. Rows that a checkpoint already holds do predate a later change, and are still moved.

**Test.** `test_flink.py::test_a_column_is_dropped_and_added_again_while_few_rows_await_a_checkpoint` failed before the fix. **Cost.** One more call for each small task, in Spark too.

**Another changed value, from that test's leads.** Flink SQL's `TIMESTAMP(9)` lost its nanoseconds. Such a value is now refused, which `test_what_does_not_fit_stores_nothing` shows.
