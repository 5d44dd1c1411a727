# N713: `restore --table --dropped N` did not start over, and called a whole backup damaged

**Found by** an independent model-run test of N653's fix.

**How it showed.** Two dropped tables had the same unmerged rows, and later backups ended while one was being restored. The restore exited with 1 and said that the source did not hold all of the table. No row was lost.

**Cause.** Packs are named by their content, so a later run keeps one copy for both tables. `BackupSource.Dropped` had no `successor()`.

**Fix.** It gives its backup's successor. The restore keeps to the table's id, so it passes over a live table of that name, and over those that have been dropped since.

**Test.** `test_a_restore_of_a_dropped_table_starts_over_when_a_backup_ends` failed before. It restores both tables. A first version restored one, and also passed without the fix, since a run may keep either copy.

**Cost.** None.
