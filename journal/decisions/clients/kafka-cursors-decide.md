# The Kafka sink seeks for itself, and checks each table's cursor

[A later decision](kafka-progress-lives-in-tidewater.md) replaces part of this.

**The problem.** [The first design](kafka-sink.md) assumed that everything before a run's first record was stored. Only Connect's bookkeeping said so, which is wrong after some rebalances and knows nothing of restores.

**Chosen.** Two rules.

1. *A run begins with the sink's own seek.* Gaps are normal in Kafka, so offsets cannot show that a record was missed. The seek is asked for when a `put` returns, since Connect holds no records or offsets then.
2. *A run hands the next one a ledger of the tables' cursors,* in the metadata of its commit. A stream that opens below its entry has lost records.

| the stream opens with | the sink |
| --- | --- |
| a cursor at or past its entry | goes on |
| a lower cursor | reads again from it, or fails if Kafka has deleted that offset |
| no cursor, but an entry | fails. A dropped table needs its records again, whereas a deleted stream has left its rows |
| no entry | reads again from its cursor only if the ledger is incomplete there: after an upgrade, a reset, or more than 200 tables |

An offset that an operator has set has no metadata, and is honoured.

| the other way | why not |
| --- | --- |
| Always read again from a cursor below the committed offset | A table that is seldom written would cause long rereads at each rebalance. Once Kafka had deleted that offset, a loss could not be told from a quiet table |
| Table ids in the metadata | An accepted loss keeps them |
| Keep the records of a `put` that threw, and ignore Connect's copies | It misses records that Connect drops before any `put` |

**Cost.** A partition without a commit needs a start to seek to, and a sink cannot see the worker's `auto.offset.reset`. So only the connector's override counts.
A partition that feeds over 200 tables rereads for those that it wrote to longest ago, which can repeat dead letters. Only a table's next record opens its stream, so a quiet table is refilled by a reset.
