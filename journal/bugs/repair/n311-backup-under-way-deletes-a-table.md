# N311: A backup that was under way deleted the dropped table that was being restored

**Found by** an independent model-run test of the fixes of backup and restore.

**How it showed.** The backup exited with 0, the restore then failed, and the last copy of 160,000 rows was gone.

**Cause.** N141's guard went by the logs as the backup had first read them, before the restore began.

**Fix.** If a run lacks a table of the last backup, it reads the logs again as its last step, and matches marks by table id. That costs one more reading of every log after a drop. A restore that begins in the seconds after that reading is not guarded.

**Test.** `test_a_backup_that_began_first_keeps_a_dropped_table_that_is_being_restored`, seen failing without the fix.
