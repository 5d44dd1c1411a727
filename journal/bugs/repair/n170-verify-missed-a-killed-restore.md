# `verify` called a half-restored table sound

**Found by** an independent model-run test of repeated requests (N170).

**How it showed.** A restore of a table of posted rows was killed. The table was empty, and `verify` exited with 0.

**Cause.** It noticed only through offsets, and those do not count posts or plain loads.

**Fix.** It reports a table that has a restore's mark, or a restore's transaction without a commit.

**Test.** `test_a_half_restored_table_takes_no_writer_and_passes_for_no_whole_one`.
