# N301: With `auto.offset.reset=latest`, the Kafka sink skipped its first records

An independent model-run test of the connectors found it. The fix of [N113](n113-kafka-stale-retry.md) caused it, so no release had it.

**Cause.** The sink asked the brokers for the partition's end in its first `put`. On a quiet topic that call comes with the first records, and the sink sought past them.

**Fix.** It starts where the consumer did. Connect tells that position only in a commit, so the sink asks for one and has the `put` repeated. Asking the brokers sooner would only have narrowed the race.

**Test.** `ConnectLoopTest.aConnectorThatStartsAtTheEndStoresTheRecordsThatEndItsFirstPoll` failed before.

**Cost.** Such a connector's first start logs a `RetriableException`.
