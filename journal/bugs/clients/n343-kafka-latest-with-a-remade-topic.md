# N343: With `auto.offset.reset=latest`, the Kafka sink skips a remade topic's first records

**Found by** an independent model-run test of the connectors' fixes. **It is open.**

Release 0.3.0 has it too. A topic was deleted and made again under a running task, which skipped the 100 records that were sent at once. The Kafka page says that such a topic is read from its start.

**Cause.** The deletion revokes the partition, and the sink forgets its topic's id. It comes back without a commit, so `latest` applies, as for any consumer.

**Fix to try.** Say on the page that the setting covers remade topics. Remembering revoked topics' ids would help only while the same task runs.

**Test.** `ConnectLoopTest.aTopicThatIsMadeAgainIsStoredWholeByAConnectorThatStartsAtTheEnd` is expected to fail.
