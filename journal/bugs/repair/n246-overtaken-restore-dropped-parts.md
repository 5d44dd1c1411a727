# A restore that a backup overtook dropped a staged part

**Found by** an independent model-run test of the operator's tools (N246).

**How it showed.** A part was committed, and the next backup deleted its list, while a restore read the earlier backup. The restore exited with 0, and the rows were neither staged nor committed.

**Cause.** A restore looks for a later backup only if it has met a loss, and a missing part was not counted as one.

**Fix.** It [now is](n165-backup-left-out-a-staged-part.md).

**Test.** `test_a_part_that_a_later_backup_has_as_rows_is_restored_from_that` failed before.
