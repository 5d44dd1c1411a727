# N306: Upgrading the Kafka sink brought a dropped table back

An independent model-run test of the connectors found it. The fix of [N115](n115-kafka-hole-after-a-restore.md) caused it, so no release had it.

**Cause.** A commit of 0.3 lists no cursors, so a quiet table's next record has the partition read again from that table's cursor. The old records went to all their tables.

**Fix.** When the sink chooses to go back, it notes in its commits how far it had come. Records before that go only to tables that have a cursor.

**Test.** `SinkTest.recordsThatTheSinkChoosesToReadAgainBringNoDroppedTableBack` failed before, after an upgrade and after an election.

**Left.** The quiet table also gets its records that an operator had skipped. Trusting 0.3's commit would end that, but would leave a restored table with a hole, which is worse.
