# N876: A Kafka worker that was killed while it refilled a restored table lost the records that had reused offsets

**Found by** an independent model-run test of the Kafka sink's last fixes, on real brokers and workers. It is a rest of [N822](n822-kafka-restore-to-before-an-election.md).

**How it showed.** After a restore to before an unclean election, the sink read the partition again. It was killed before Kafka had its next commit, and the next task went on without 20 rows.

**Cause.** The first flush, of no rows, gave the cursor the restored table's stamp. The old stamp was the only sign of the restore.

**Fix.** A cursor that may have missed an election keeps its stamp until it takes a new record. From then on its epoch and its offset show what it lacks.

**Test.** `SinkTest.aKillWhileARestoreToBeforeAnUncleanElectionIsMendedLosesNothing` failed before, in two of its four cases.

**Cost.** None.
