# N873: After a restore to before a move to a Kafka mirror, the advised reset doubled every earlier row

**Found by** an independent model-run test of the Kafka sink's last fixes, on real brokers and workers. It is a rest of [N693](n693-kafka-reset-on-a-quiet-mirror.md), and is partly open.

**Cause.** The restore removes the mirror's stream, and the reset erases the commit. Nothing else knew of the move.

**Fix.** A task that misses the stream notes the commit's start in a new one, and names that offset instead of a reset. A reset then stops at the note.
Every error that advises a reset now excepts a connector that has moved to or from a mirror, and so does the manual.

**Test.** `SinkTest.aRestoreToBeforeAMoveToAMirrorStopsEveryTaskThroughAResetUntilTheOffsetIsSet` failed before.

**Open.** A reset before a task has met the loss still doubles the rows, since what is left is exactly a topic that was made again. So does one after an earlier reset on the mirror, or where a field or a transform names the table.
Stopping at every earlier topic's stream would close it, but would also stop each topic that is made again, so it was not tried.
`aResetStraightAfterARestoreToBeforeAMoveToAMirrorDoublesNothing` is expected to fail.
