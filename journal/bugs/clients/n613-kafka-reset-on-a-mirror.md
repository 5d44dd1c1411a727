# N613: A reset doubled rows on a Kafka mirror whose offsets had been set by hand

An independent model-run test suspected it from reading. [Gaps](../../decisions/clients/kafka-cursors-keep-gaps.md) caused it, so no release has it.

**Cause.** The records before an operator's offset left a gap, though the table had them from the first cluster. Only a commit that the mirror had copied prevented that.

**Fix.** They leave no gap in a table that has the stream of another topic of that name.

**Test.** `SinkTest.aResetDoublesNothingOnAMirrorWhoseOffsetsWereSetByHand` failed before.

**Cost.** A topic that was made again looks the same. If an operator skips its first records, no reset stores them.
