# N713: `restore --table --dropped N` does not start over, and calls a whole backup damaged (open)

**Found by** an independent model-run test of N653's fix.

**How it shows.** Two dropped tables have the same unmerged rows, and later backups end while one is being restored. The restore exits with 1 and says that the source does not hold all of the table. No row is lost, and the same command then succeeds, with a higher N if the name has been dropped again since.

**Cause.** Packs are named by their content, so a later run keeps one copy for both tables. `BackupSource.Dropped` has no `successor()`.

**Tried.** Giving `Dropped` its backup's successor is six lines, since the restore already keeps to the table's id. The first test also passed without it, since a run may keep either copy. The present one passed with it once, but the change was not made in time.

**Test.** `test_a_restore_of_a_dropped_table_starts_over_when_a_backup_ends`, an expected failure, restores both tables.
