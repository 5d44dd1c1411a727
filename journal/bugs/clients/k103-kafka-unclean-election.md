# K103: The Kafka sink skipped records that reused offsets after an unclean leader election

It was known from reading, and the manual stated it as a limit.

**Cause.** An offset alone does not name a record. Together with the epoch of the leader that took it, it does.

**Fix.** The cursor holds both, as `120@3`, and a record of a later leader is new whatever its offset. A running consumer goes back by itself to where the logs part.
A new run first reads the last record of the run before, and if a later leader's record is in its place, reads the partition from its start.
An earlier leader's record beyond the cursor, which takes two such elections, may or may not be stored, and fails the task.

Connect's API has no epoch. `Originals` takes it from the fetched record that Connect keeps for dead letters, through methods that are public in 3.9 and 4.4. Without them the sink warns, and goes by offsets.

**Rejected.** A hash of the last record only shows that something changed, and a changed transform would change it too. Committing the epoch to Kafka would have the consumer check it, but the sink's own seek discards that.

**Tests.** `SinkTest.recordsThatReuseOffsetsAfterAnUncleanElectionAreStored` and `anEarlierLeadersRecordsBeyondTheCursorStopTheTask` failed on the old sink. Kafka is a fake there: no real election was tried.

**Cost.** The sink of 0.3 cannot parse the new cursor, and its task fails. So workers are upgraded together.
