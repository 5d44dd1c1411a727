# `accept-loss` named no job that was ahead of its input

**Found by** an independent model-run test of the operator's tools, from the code.

**How it showed.** Such a job failed with `bad_position`, and its second remedy needs a position that nothing printed.

**Cause.** Only a restore compared cursors with timelines.

**Fix.** The plan of `accept-loss` does too, with the same code.

**Test.** `test_a_job_that_has_read_lost_rows_is_told_where_its_input_ends`.
