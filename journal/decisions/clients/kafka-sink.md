# The Kafka Connect sink: a stream for each table and partition

[A later decision](kafka-cursors-decide.md) replaces the trust in Kafka's offset, and covers unclean elections.

## The problem

In an adoption trial, an independent model-run test had to write its own Kafka consumer. Connect gives a sink each record at least once,
lets a task that has lost its partitions run on, and says nothing of a topic's identity.

## The design

A stream belongs to one table, connector, topic id and partition, and its cursor is the next Kafka offset. Three facts give exactly once:

1. Kafka's committed offset moves only over what is stored, so every task begins where all earlier records are stored.
2. Opening a stream fences its last writer and gives its cursor.
3. A task skips what is below that cursor.

So whoever holds a stream appends exactly what comes next, even a zombie. A zombie can fence its successor, by opening a stream late.
Neither can tell which it is, so a fenced task asks Connect to read the partition again, which only the owner can go on doing.

| choice | the other way, and why not. None of these was built |
| --- | --- |
| Resume from Kafka's committed offset, and skip | Seeking to the cursor needs a partition's tables before its records are read, and transforms and fields decide those. The price is that offsets must be reset after a restore |
| No writer epoch | Connect shows a task no generation number, and a clock would decide who may write |
| The topic's id is in the stream's name, from an admin client | It costs a required setting. Timestamps in the cursor need none, but miss a topic that is refilled with old events. Nor do they notice a running consumer that carries on at its old offset in a longer new topic. Two Kafka clusters with the same names would also share cursors |
| The id is fetched again before rows are sent | The id at assignment says nothing of records that are fetched later. It is one request for each flush |
| The connector's name is in the stream's name | Without it, two connectors that filter one topic into one table would skip each other's records |
| A reset of offsets stores nothing twice | Deleting the streams would double every row of each table, when the usual aim is to refill one |
| Dead letters are written before a cursor passes them | Connect waits for them only before its own commit. After a kill between the two, the record would be in neither place |
| A wait ends after 10 s with `RetriableException`, and the work goes on | A task that blocks cannot be stopped, and loses its partitions. One that gave up and read again would make more work by being late |
| The first misfit in a poll looks at the table again | A writer keeps its schema, so a column that an admin had just added or widened would make dead letters until a restart |
| The worker's `TIDEWATER_TOKEN` is not read | Anyone who may submit a connector could have it sent to their own address |

When a task returns offsets for some partitions, Connect commits its last offsets for the others too. So a deleted topic is given offset 0 and
is not left out: its old offset might reach the new topic.

The module is outside `product/`, since nothing there may use it, and `./tidewater` builds without it.

## A commit names its topic

Kafka commits offsets by a topic's name, and a consumer retries a commit for a deleted topic for a minute. One that reached the next topic of that name made the
next task skip that topic's first records. Each commit's metadata now holds the cluster's id and the topic's, and a task that is given a partition reads it through the admin client.
If it names another topic of this cluster, the partition is read from its start. The cluster's id is there because MirrorMaker copies metadata along with translated offsets,
and reading a mirror from its start would double every row. Looking at the id once more before each commit would only have narrowed the race.

## A dead letter adds no column

A record used to have a say in new columns if those could be added, even if another of its values misfitted. It must now fit the schema that its own columns would give,
and then the one that all such records give together. That encodes a record twice more, only when it brings a column.

## Tests

`SinkTest` plays Connect's part step by step over a real node, so each race is forced. These removals were tried, in two runs, and each failed the tests of its subject:
the id in the stream's name, the second look at the id, the skip, the wait for dead letters, and holding the commit back until a rewind is made.

`test_kafka.py` runs the manual's recipe on Kafka 4.4.0 and Java 17, with TLS and a token, for about 80 core-seconds. In its first whole run the frozen worker
woke with rows in hand and was fenced on all four partitions. An earlier run hung, because the test itself scanned the node that it had frozen.

## What it does not cover

- After an unclean leader election, Kafka reuses offsets under the same topic id, and those records are skipped.
- A record that was refused, or jumped over by moving the offsets forward, is not stored by a later reset once the cursor has passed it. [Gaps](kafka-cursors-keep-gaps.md) came later.
- Records of a deleted topic that had been fetched and not yet sent are dropped with it.
- A broker whose metadata lags may give the old id after the consumer has read from the new topic. Those records are then stored twice.
  Only the partition's leader is sure to know, and the admin client cannot be told which broker to ask for an id. Connect hands a sink neither the id nor the leader's epoch with a record.
  Offsets that jump back would be a hint, but not in a new topic that has outgrown the old offset, and failing the task for it would only put the skipping off until its restart.
