# N114: After a rebalance, the Kafka sink committed offsets of records that it had not stored

An independent model-run test of the connectors paused a connector during an outage and had its group rebalance. An offset near 28,000 was committed while 100 records were stored.

**Cause.** Connect drops a revoked partition's waiting records but keeps their offsets, and offers those for the next commit. The new run had seen no record, so it held nothing back.

**Fix.** A run knows its own start, and believes Connect's offset only after its own seek, which resets that offset. See [the decision](../../decisions/clients/kafka-cursors-decide.md).

**Also mended.** Brokers that did not answer while a partition was assigned failed the task, and are now asked in `put`, which Connect repeats. A repeated `put` no longer waits for Connect's next commit.

**Test.** `ConnectLoopTest.noOffsetIsCommittedForRecordsThatARebalanceTookBack` failed on the old sink. The script that showed the bug passes.
