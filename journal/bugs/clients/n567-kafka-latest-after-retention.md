# N567: Under `auto.offset.reset=latest`, the Kafka sink skipped its backlog once retention overtook it

**Found by** an independent model-run test of the clients and connectors. Kafka still had 3,000 records that were never stored, and no reset brought them.

**Cause.** The sink chose only a run's first offset. A consumer whose position is deleted jumps to the end, and the sink took that for one of Kafka's normal gaps.

**Fix.** If the consumer's [own setting](../../decisions/clients/kafka-sink-looks-into-the-worker.md) lets it jump, or is unknown, the sink never seeks before the earliest offset.
It asks for that offset again before a poll that follows a gap, and at each commit. If it has been overtaken, it stores what it holds and reads on from there.

**Test.** All four cases of `SinkTest.aConsumerThatRetentionOvertakesSkipsNothingThatKafkaStillHas` fail without it. The finder's script passes.

**Cost.** Such a connector asks the leader once more for each commit, and for each poll that follows filtered or compacted records. Others pay nothing.
