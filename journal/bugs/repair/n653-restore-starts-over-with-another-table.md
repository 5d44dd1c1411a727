# N653: `restore --table` started over with another table of the same name

**Found by** an independent model-run test of the fixes of backup and restore.

**How it showed.** A table was dropped and made again. A backup ended while the old one was being restored, and the restore exited with 0 and the new table's rows.

**Cause.** That backup had replaced the dropped table's packs, as it does since [N582](n582-dropped-table-keeps-others-rows.md). The restore looked in the later backup by name alone.

**Fix.** Once it has begun with a table it keeps to that id, among the dropped tables too, and fails if the source no longer has it.

**Test.** `test_a_restore_that_starts_over_keeps_to_its_table_though_another_has_the_name` failed before.
