# N385: After a restore, the Kafka sink went on without records that compaction had removed

Found by an independent model-run test of the clients and connectors. 850 of 1,010 rows were missing, where the manual says that the task fails.

**Cause.** The sink compared the table's cursor only with the partition's first offset, which compaction leaves alone.

**Fix.** Before it refills a table, it asks for the topic's cleanup policy. If that includes compaction, or the brokers refuse to tell, the task stops until a reset.
Looking for missing offsets would not do, since transactions and filters leave those too.

**Test.** `SinkTest.aLossThatIsInDoubtStopsEveryTaskUntilAReset` failed before.

**Cost.** It stops even if nothing has been compacted yet.
