# N693: A reset on a Kafka mirror doubles the rows of a partition or table that has had no record there

**Found by** an independent model-run test of the fix of [N613](n613-kafka-reset-on-a-mirror.md), on real brokers. It is open, and no regression.

**Cause.** Only a stream's first cursor remembers that the earlier records are a mirror's, and a stream begins with its first record. The reset erases the commit.
What is left looks like a topic that was made again, which must be read from its start.

**No code was tried.** A task that starts at a set or mirrored offset could at once write that offset as the cursor in each table that has the earlier topic's stream.
But if the offset was set too high, correcting it would then lose records in silence, even before any had arrived. It also needs a list of every table's streams before the first record.

**Test.** `SinkTest.aResetDoublesNothingOnAMirrorThatHasHadNoNewRecord` is expected to fail.
