# N654: A backup deleted a dropped table's only copies if its part of the index was lost

**Found by** an independent model-run test of the fixes of backup and restore.

**How it showed.** Back up, drop a table, lose its index part, back up. The run exited with 0 and deleted the table's copies.

**Cause.** A run passed over an unreadable part of live tables, since it copies those again. So it never learnt that one was gone. [N495](n495-lost-index-of-a-dropped-table.md)'s check covered only tables that were already known as dropped.

**Fix.** The last run's entry says how many tables it had. Each must be in a readable part, or be a live table from whose folder the backup already has a copy. Otherwise the run exits with 1.

**Rejected.** Counting the live tables alone, which misses a drop followed by a creation. Refusing at every lost part, which stops backups that can mend themselves.

**Cost.** A lost part also stops backups if one of its tables had no file in its own folder, until the part is put back or one run has `--keep-dropped 0s`.

**Test.** `test_a_lost_part_of_the_index_stops_a_backup_only_if_a_table_of_it_may_have_been_dropped` failed before.
