# N773: An overtaken run deleted every file of a backup that had only dropped tables

**Found by** an independent model-run test of the operator's tools.

**How it showed.** One run was slow to read the last backup's notes, and a later run finished meanwhile. The first then deleted all copies, and exited with 75.

**Cause.** The later run had deleted the old index. With no notes and no live part, that looked like a whole index which named nothing.

**Fix.** After reading the index, and before deleting anything, a run makes sure that no other has begun. [N776](n776-lost-index-erases-dropped-tables.md)'s fix covers this case too.

**Test.** `test_an_overtaken_run_deletes_nothing_of_a_backup_that_has_only_dropped_tables` failed before.

**Cost.** One more listing in each run.

The simulator's seed 42006045 found it too: in its trace, a stalled run deleted a dropped table's copy after two later runs had finished. That seed now passes.
