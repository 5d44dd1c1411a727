# N503: A restore lost rows that a reset had stored in gaps, and the Kafka sink ran on

**Found by** an independent model-run test of the connectors' fixes.

Fifty records are refused, and a backup is made. A reset then stores them, and the backup is restored. The sink reads again from the cursor, and leaves the fifty out.

**Cause.** Filling a gap does not move a cursor, and a commit noted only the cursor's offset.

**A first fix** noted filled gaps in the commit. The notes had room for about 100 tables, setting the offsets erased them, and a task could die before it wrote them.

**Fix.** The cursor itself [shows that it has been through a repair](../../decisions/clients/kafka-cursors-are-stamped.md), and whether the offsets were set or reset since it was written. If both hold and it has gaps, the task stops.

**Tests.** In `SinkTest`, `aRestoreThatReopensAGapStopsEveryTaskUntilAReset` failed before the first fix, and `aRestoreThatReopensAGapStopsTheTaskThoughTheOffsetWasSetSince` before the second.
`gapsThatNothingHasFilledStopNoTaskAfterARestore` guards the plain case.

**Cost.** After a restore, a task may stop for gaps that were never filled.
