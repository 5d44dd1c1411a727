# N343: With `auto.offset.reset=latest`, the Kafka sink skips a remade topic's first records

**Found by** an independent model-run test of the connectors' fixes.

Release 0.3.0 has it too. A topic was deleted and made again under a running task, which skipped the 100 records that were sent at once. The Kafka page says that such a topic is read from its start.

**Cause.** The deletion revokes the partition, and the sink forgets its topic's id. It comes back without a commit, so `latest` applies, as for any consumer.

**Fix.** A task remembers each topic's first id, and reads any later one from its start. A newer task finds the old topic's stream in the table, and stops until the offsets are set.
It cannot start over by itself, since a mirror's topic looks the same and would be stored twice.

**Rejected.** Honouring `latest` only while the group has no commit: at a first start, one task's commit would send the others back to the beginning.

**Tests.** `ConnectLoopTest.aTopicThatIsMadeAgainIsStoredWholeByAConnectorThatStartsAtTheEnd` and `SinkTest.aConnectorThatStartsAtTheEndStopsAtATopicThatWasMadeAgainWhileItWasAway` failed before.

**Other tables.** A newer task looked only in the record's own table, which may never have had the old topic. If fields or transforms choose tables, it now lists the streams of every table that the template can name, once.
`SinkTest.aConnectorThatStartsAtTheEndSkipsNothingOfARemadeTopicThatFeedsAnotherTable` failed before, and now expects the stop. If no table has a record of the old topic, nothing tells this from a first start.
