# N582: A dropped table kept other tables' erased rows in the backup

**Found by** an independent model-run test of the operator's tools. No release had it.

**Cause.** A pack holds unmerged rows of many tables, and the backup kept whole packs for a dropped table's sake.

**Fix.** The run that first misses a table cuts its ranges out into packs of their own (`SharedPacks`). The shared pack then goes like any other.

**Cost.** That run writes the dropped tables' unmerged rows once more.

**Test.** `test_a_dropped_table_keeps_no_other_tables_rows_in_the_backup` failed before.
