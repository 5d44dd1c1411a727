# N693: A reset on a Kafka mirror doubles the rows of a partition or table that has had no record there

**Found by** an independent model-run test of the fix of [N613](n613-kafka-reset-on-a-mirror.md), on real brokers. It is no regression, and is open where a field or a transform names the table.

**Cause.** Only a stream's first cursor remembers that the earlier records are a mirror's, and a stream begins with its first record. The reset erases the commit.
What is left looks like a topic that was made again, which must be read from its start.

**Fix.** A task that starts at a set or mirrored offset notes it in the partition's stream, as `0 ^100`, if the table has an earlier topic's stream. The note is no cursor, so an offset that was set too high can be set again.
After a reset the task stops at the note, and says which offset leaves the records out and which stores them.

**Rejected.** Stopping whenever the Kafka cluster's id has changed, which would also stop a move to a new, empty cluster.

**Test.** `SinkTest.aResetOnAMirrorThatHasHadNoNewRecordStopsEveryTaskUntilTheOffsetIsSet` replaces the expected failure.

**Cost.** One list of the table's streams for each partition, after offsets are set.

**Open.** If a field or a transform names the table, the sink does not know it before its record. Every setting of offsets would have to list the streams of every table that the template could give, and write to each, before the first record.
That was not tried. `aResetOnAMirrorDoublesNothingInAQuietTableThatAFieldNames` is expected to fail.
[N873](n873-kafka-restore-to-before-a-mirror.md) and [N875](n875-kafka-reset-on-a-renamed-mirror.md) are other moves that the sink does not see.
