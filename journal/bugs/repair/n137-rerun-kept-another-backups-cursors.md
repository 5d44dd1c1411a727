# A table restore that was run again kept another backup's cursors

**Found by** two independent model-run tests, of the operator's tools and of recorded histories (N137).

**How it showed.** A restore from Tuesday's backup was stopped, and run again from Monday's. The table had Monday's rows with Tuesday's cursors and keys, so Tuesday's jobs and posts succeeded and stored nothing.

**Cause.** A run carried on in any table whose restore had no commit, and taking over writers only adds.

**Fix.** The table is [marked](../../decisions/repair/a-restore-owns-its-table.md) until it is whole, and takes no writer. A later run drops a marked table, and refuses any other.

**Test.** `test_a_run_from_another_backup_keeps_nothing_of_one_that_was_killed_at_any_step` and `test_a_half_restored_table_takes_no_writer_and_passes_for_no_whole_one` failed before.

**Cost.** Two fields of level 4. Below that level, the operator drops a half-restored table before trying again.
