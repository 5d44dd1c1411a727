# N306: Upgrading the Kafka sink brought a dropped table back

An independent model-run test of the connectors found it. The fix of [N115](n115-kafka-hole-after-a-restore.md) caused it, so no release had it.

**Cause.** A commit of 0.3 lists no cursors, so a quiet table's next record has the partition read again from that table's cursor. The old records went to all their tables.

**Fix.** When the sink chooses to go back, it notes in its commits how far it had come. Records before that go only to tables that have a cursor.

**Test.** `SinkTest.recordsThatTheSinkChoosesToReadAgainBringNoDroppedTableBack` failed before, after an upgrade and after an election.

**Skipped records.** The quiet table also got its records that an operator had skipped. A commit of 0.3 cannot tell those from records that a restore has lost, so the task now stops when it finds one, and the error gives both ways on.
`aRecordThatWasSkippedUnderTheLastReleaseStaysOut` and `aLossThatIsInDoubtStopsEveryTaskUntilAReset` failed before. The second replaces a test that expected such a table to be filled unasked.
