# A backup that ended during `restore --table` made it call the backup damaged

**Found by** an independent model-run test of the operator's tools (N141).

**How it showed.** The later backup deleted files that the restore had yet to read. The restore said that its source had lost them, and left a table with offsets and no rows.

**Cause.** Only a whole cluster's restore looked for a later backup.

**Fix.** `OneTable.read` looks too, and starts over. A restore that is refused drops its table.
If the old table has been dropped, the later backup would lack it, and so delete the rows that are being restored. Such a backup is now refused.

**Test.** `test_a_restore_goes_on_with_a_later_backup_and_leaves_nothing_of_a_damaged_one` failed before. Its first form only held one read, which the store's client sent again, so the restore won the race.

**Cost.** An abandoned restore of a dropped table stops backups to that prefix until it is finished or its table is dropped.
