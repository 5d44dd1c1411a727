# N503: A restore lost rows that a reset had stored in gaps, and the Kafka sink ran on

**Found by** an independent model-run test of the connectors' fixes.

Fifty records are refused, and a backup is made. A reset then stores them, and the backup is restored. The sink reads again from the cursor, and leaves the fifty out.

**Cause.** Filling a gap does not move a cursor, and a commit noted only the cursor's offset.

**Fix.** If a table's records were read again, the commit also notes where its cursor stood, and how many offsets were left in gaps. A table that is back there with more, or before it with any, stops the task.
Stopping at every restored table with a gap was rejected: one dead letter would do it, and a cursor that had not moved would go unseen.

**Test.** Both cases of `SinkTest.aRestoreThatReopensAGapStopsEveryTaskUntilAReset` failed before.

**Cost.** After a restore, a task may stop for gaps that were never filled.

**Left.** The notes get the room that a commit's list of tables leaves, which is enough for about 100 tables of a partition. Setting the offsets erases them, and a task that is killed before it commits may not write them. A reset stores the rows in each case.
`aRestoreThatReopensAGapStopsTheTaskThoughTheOffsetWasSetSince` is expected to fail.
