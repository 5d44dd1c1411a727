# N342: A clean election undoes an operator's skip in the Kafka sink

**Found by** an independent model-run test of the connectors' fixes.

The fix of [N302](n302-kafka-election-behind-a-marker.md) caused it, so no release has it. An operator skips records by setting the offsets. A transform then filters out 1,100 records, and the broker restarts while the connector is stopped.
A quiet table now gets its skipped records. A skipped bad record fails the task again, with its offset back at 0. The Kafka page says that the sink goes on from offsets that were set.

**Cause.** If the last record is compacted away or over 1,000 back, any election has the partition read from its start. Nothing remembers the operator's offset.

**Fix.** After an election the sink still reads from the start, but takes only records that come after its last one, by offset or by leader.
Refilling one restored table undid skips in the others in the same way. So commits now keep the operator's offset, and records before it go only to a table that has lost some.

**Tests.** In `SinkTest`, `aSkippedRecordStaysOutAfterACleanElectionThoughTheLastRecordIsGone` and `refillingOneTableUndoesNoSkipInAnother` failed before.

A table that is restored to before a skip still got its own skipped records. That is [N505](n505-kafka-restore-undoes-a-skip.md).
