# N115: After a restore, the Kafka sink left a hole that no reset could fill

An independent model-run test of the connectors followed the manual's steps. One new record came before the offsets were reset, and 900 records stayed missing.

**Cause.** The task went on from Kafka's offset, and its first record took the restored cursor past the hole. An accepted loss and a table that was made again did the same.

**Fix.** Each commit lists the tables' cursors. A table whose cursor is now lower is read again from there. If Kafka no longer has those records, or the stream is gone, the task fails
and says what to do. See [the decision](../../decisions/clients/kafka-cursors-decide.md).

**Tests.** In `SinkTest`, these failed on the old sink: `aRestoredTableIsFilledFromItsCursor`, `aLossThatKafkaCannotFillStopsEveryTaskUntilAReset`,
`aRunningTaskFollowsACursorThatHasGoneBack` and `aTableThatWasMadeAgainStopsEveryTaskUntilAReset`. They imitate the restore and the loss with rows and cursors. The script, which makes a real restore, passes.

**A wrong guess.** The random test first took backups before a stream's first record, and expected a refill. The sink stops there on purpose, so those runs now store a record in each stream first.

**Over 200 tables.** A commit lists 200 tables for each partition. If another was dropped and made again, its next record put the earlier ones out of any reset's reach. Its cursor now notes them among its [gaps](../../decisions/clients/kafka-cursors-keep-gaps.md).
`aTableThatWasMadeAgainIsFilledThoughTwoHundredOthersWereWrittenSince` failed before. The task does not stop for such a table, since telling it from a new one would take a reading of the whole partition for each new table.

If such a table was restored, and Kafka no longer had its records, it looked like any quiet table. Its cursor now [shows the restore](../../decisions/clients/kafka-cursors-are-stamped.md), and the task stops.
`aLossThatKafkaCannotFillStopsTheTaskThoughTwoHundredOtherTablesWereWrittenSince` failed before.

**Left.** A table that was made again has no cursor to stamp, and Kafka may have deleted its earlier records. Then only the commit can tell it from a new table, and 4,096 characters cannot tell apart all sets of names.
A filter of hashes would stop tasks at new tables by mistake. `aTableThatWasMadeAgainStopsTheTaskThoughTwoHundredOthersWereWrittenSince` is expected to fail.
A note in the table cannot help, since it goes with the table. A note in another table would need a table of the sink's own, and the right to make one. No code was tried.
