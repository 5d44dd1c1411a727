# N113: With a transform that renames topics, a rebalance made the Kafka sink skip records

An independent model-run test of the connectors killed the node, had the group rebalance, and lost about half of 50,000 records. The task kept running.

**Cause.** When Connect revokes a partition, it clears the records that await a retry by their *transformed* topic. Renamed ones stayed, and were given to the
sink before the consumer's own. The sink took the first record of a run for its start, so the cursor jumped over everything that the revocation had abandoned.

**Fix.** Every run of a partition begins with the sink's own seek, and records are passed over until Connect has made it. See [the decision](../../decisions/clients/kafka-cursors-decide.md).

**The same kind, found by reading Connect.** It can also drop records of a partition that *stays*: when a transform has given them a revoked partition's name, and when a
pause interrupts the commit of a rebalance, which throws away that poll's records. So a revocation begins the other partitions anew too.

**Tests.** `ConnectLoopTest` runs Connect's own `WorkerSinkTask`. `renamedRecordsThatAwaitARetryDuringARebalanceAreStoredOnce` failed on the old sink for one of its two names,
and `eachRecordIsStoredOnce` for all twelve seeds that were tried. The script that showed the bug passes.

**Cost.** A rebalance throws away one fetch, and has the task open its remaining streams again.
