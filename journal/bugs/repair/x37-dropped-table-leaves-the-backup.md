# X37, N401: A dropped table left the backup with the next run

**Found by** a review of the manual's promises (X37), and an independent model-run test of the operator's tools (N401).

**How it showed.** A scheduled backup deleted the only copy of a table before anyone had noticed the drop. At level 3 it did so even during that table's restore, which then restored its own empty table and exited with 0.

**Cause.** A backup held only what the cluster had. The guard for restores, and the test of a source's table, went by a mark that level 3 lacks.

**Fix.** A run takes the entries of missing tables over from the last index, into parts of their own, for 7 days. A whole restore never reads those. Both checks now also know a restore by its uncommitted transaction.

**Rejected.** Refusing a run after any drop. Drops are routine, and the other tables would go without a backup meanwhile.

**Test.** `test_backup_contents.py`.

**Cost.** Dropped tables take room in the backup for a week, and erased rows stay there as long, unless `--keep-dropped` is shorter. Their copies are not checked again, since nothing could replace them. Release 0.3 cannot read a backup that has such parts.
