# N874: After a restore and a clean broker restart, the Kafka task failed on a record that was skipped long before

**Found by** an independent model-run test of the Kafka sink's last fixes, on real brokers and workers. A regression of the fix of [N822](n822-kafka-restore-to-before-an-election.md).

**Cause.** Any change of leader made the sink read from the partition's start, and Connect's converter fails on a bad record before the sink can pass over it.

**Fix.** The sink goes back to the table's cursor, and reads the record before it once more, as at any start. It searches from the start only if that record is a later leader's.

**Rejected.** Going back only to the offset that was set. An unclean election may have reused offsets before it, and those rows would be lost silently.

**Test.** `SinkTest.aRestoreToBeforeACleanElectionReadsOnlyFromTheLastRecordThatItKept` failed before.

**Cost.** None. A search after an unclean election, or once compaction has removed that record, still meets a skipped one, as it does without a restore.
