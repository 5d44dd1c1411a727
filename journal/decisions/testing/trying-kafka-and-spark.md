# Trying the Kafka sink's progress and Spark's `once`

An independent model-run test tried two rules on a real broker, real Connect workers, Spark and Flink, with one node that had TLS and tokens.
The first is that [Tidewater holds the sink's progress](../clients/kafka-progress-lives-in-tidewater.md). The second is that [`once` skips a write only on evidence](../clients/spark-once-needs-evidence.md).

## What held

- Thirteen connectors were set up beside one worker of 0.4, which was then replaced. Those with several partitions, tables that a field names, `latest`, an earlier skip or a topic that had been made again went on without a stop.
- Three connectors ran under load through a rolling upgrade with both releases in one group, a paused worker, a killed worker, four rounds of drawn resets, sets and restores, and a restore of the progress table.
  One had cooperative rebalancing and routed its records, and one had aborted transactions and a token that may only write. Each record was stored once.
- Progress in the topic's own table survived adding, widening, renaming and dropping columns. The test had guessed that its writer would fail for good.
- Spark's digest was equal for the same nested rows after a shuffle, a sort, a cache, Parquet and Python. It differed for each of seven other sets of rows. The same columns in another order are refused, which loses nothing.

## What broke

| fault | cause | now |
| --- | --- | --- |
| A restore of a table together with the progress table lost three of six rows of a compacted topic, in silence. Release 0.4 stopped there | Only a table behind its progress counted as a loss, yet a whole cluster's restore takes both back | The sink's own commit beyond the progress counts as one too |
| After the upgrade, a drop and a reset stored one of six rows, in silence | The offset that 0.4 had last been given became the point to which resets go | Such a reset is refused, and names the offsets to set |
| A connector whose transform renames `prod.x` to `web.x` failed for lack of rights in `prod`, whatever its settings | The sink looked for progress in the table of the topic's first name | A table that the token may not see counts as absent |
| A new connector with the default `table` and a token for one namespace could not start | It needed the namespace `kafka`, or a table that only its first record would create | It tries `kafka_progress` in its table's namespace |
| A token that may read everywhere failed once another connector had made `kafka.kafka_progress` | Seeing the table was taken for the right to write to it | The sink opens a stream to find out |
| Naming a progress table did not free a second connector of the same name | Progress in the topic's own table came first | A named table is the only one that counts |
| A running Flink job of 0.4 could not start its tasks on the new jar | A new option changed what a serialized lambda captures. The test for this had stopped compiling | The lambda has its old form |
| Two writes with other rows under one named batch's text stored only the first, with success | The second passed for a replay | The evidence holds the query's run, since Spark replays only in a new one |

For the reset, going back to 0 was the other choice. But 0.4 noted a skip and a move to a mirror alike, so that could store a mirror's copies again.

A worker of Connect once hung for good while it stopped its REST server, before it came to any task. The upgrade test waited for that without a limit, and now kills the worker.

Tests that had gone with the old rules left three lasting behaviours uncovered, and now have successors: a skip made under the last release, a remade topic under `latest`, and how far a refill goes back.
A fourth test covers a commit of 0.4 that had no room for a table.

## What stays

- A restore that includes the progress also forgets later skips, so those records are stored. A note in the commit could show that, but a worker of 0.4 in the same group would fail to parse it. The manual says so.
- Three kinds of connector stop once at the upgrade, since nothing shows that they lost no record. One has a quiet partition whose last transaction marker has expired. One feeds over 200 tables from a partition that has since lost old records. The third needs a progress table that its token may not create.
- Off the query's thread, a second write under a named batch's text still passes for a replay.
- The sink has about 4,700 lines. A search found no unused member and no repeated passage, so only dropping a feature would bring it under 4,200.
- No run had several brokers or a real mirror. Unclean elections and moves are tested only against fakes.
