# N302: The Kafka sink missed an unclean election if a marker had its last record's offset

An independent model-run test of the connectors found it. With three real brokers and the worker down, 90 committed records were skipped.

**Cause.** [K103's fix](k103-kafka-unclean-election.md) looked for a later leader's record at the last offset. A transaction's marker is never delivered, so the election passed for a clean one.

**Fix.** If a run's first record is of a later leader, whatever its offset, the partition is read again from its start.

**Test.** `SinkTest.anUncleanElectionIsNoticedThoughAMarkerHasTheLastRecordsOffset` failed before.

**Cost.** A clean election causes that reading too, if the last record was compacted away or over 1,000 filtered ones followed it. No row is doubled, but dead letters may be.
