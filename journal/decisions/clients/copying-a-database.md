# A database's copy goes by Kafka's order, and stops wherever that is not enough

## The problem

An independent model-run test copied PostgreSQL through Debezium into a changelog, and folded that with replacements. That wrote 339 MB for 15,000 changes, and one large update failed its job.
Tables with a key remove the cost. What remained was to turn change events into rows without ever storing one that the source does not have.

## Which event stands

| option | result |
| --- | --- |
| A version column that holds the source's log position | Not built. It would hide Debezium's replays, and make partitions harmless. But a snapshot's rows have the slot's position, and a transaction that was open then has lower ones, so its changes would lose for good. Incremental snapshots and tombstones have no position, a dump and restore resets it, and each database spells it differently |
| Kafka's timestamp as the version | Not built. A clock would decide safety |
| Refuse topics of several partitions | Not built. It is the simplest right answer, but many clusters give every topic several |
| **The last event in its partition** | Chosen. A replay takes a row back for a moment, to a state that it did have |

Each partition has one stream, whose cursor only rises. So neither a reset nor a zombie can put an older event after a newer one. The design's worry about dead letters that a reset stores late had already gone with the gaps in cursors.

## What breaks that order, or has no event

Each of these stops the task. `errors.tolerance=all` is refused, since a change that is left out leaves a wrong row.

| case | how the sink knows |
| --- | --- |
| The topic gains partitions | It works out each key's partition as the producer does. An old event of a key that has moved then fails that check. This needs no state, and also holds for growth from before the connector began |
| The key's type changes, which changes its bytes and so its partition | The cursor notes a hash of the key's schema |
| A second snapshot, which omits what was deleted since the first | The cursor notes whether a snapshot is under way |
| A truncation | Its event. The sink could delete by a filter, but that is not fenced as a stream is, so a zombie could delete its successor's rows. With several partitions it has no place in their order either |
| A new column with a default, or a rename | The event's schema beside the table's. The operator's `add-column` or `rename-column` is the word to go on |
| Kafka has deleted the first events | A copy begins at offset 0, and not at the earliest |

An operator lifts a doubt by setting the offset to that very record. So a stop first waits until all earlier records are stored, or that request would skip them.

My first plan refused a truncation while routing, like any bad record. After a reset the task would then have stopped at a truncation that the table had long passed. An operator who followed the message would have emptied the table, and the cursor would have kept its later rows out.
So it is judged after the cursor. A refill after a restore stops at it again, though it was skipped, because the restore has undone the operator's delete.

## What the real Debezium showed

The unit tests were written from Debezium's documented behaviour, and passed. I then tried 32 types and values on PostgreSQL 18.6 with Debezium 3.7.

- **An unchanged large value does not always get the placeholder.** For arrays of floats, decimals, times, booleans and `smallint`, and for `varbit`, Debezium sends a plain null. Seven of fifteen types stored a wrong row.
  Now a null in such a column stops the task, unless the event has the old row. A change of key still gets past that, since it comes as an insert.
- **Kafka's JSON converter writes NaN as a string, and reads that as zero.** The sink refused it, so one NaN stopped a copy for good. `ExactJsonConverter` now reads it.
- Debezium sends a null for a `numeric` NaN, and for the inner arrays of an array. The sink cannot tell, and the manual says so.
- With the producer's default batches of 16 kB, a snapshot ran at about 1,800 rows a second, since each event carries kilobytes of schema. With batches of 1 MB and LZ4 it ran at 12,000 to 14,000. The recipe has both.

## Speed

One task read 100,000 events of six columns, on four crowded cores that also ran everything else. Each figure is from one run. Samples are the task's thread in a profile of the updates.

| build | snapshot, with the connector's start | updates | samples |
| --- | --- | --- | --- |
| first | 24.5 s | 26.1 s | 1,349 |
| a schema is parsed only when its text changes | 17.2 s | 19.4 s | 846 |

Two fifths of what is left is Kafka's own converter, which parses the schema of every record. A converter with a registry would avoid that, and was not run.
A single update could be read after 0.6 to 1.1 s in twenty tries, which is the sink's `flush.ms`.

## Flink and Spark

Flink's planner already gives all of a key's changes to one subtask, and adds its own materializer where the query's key is another. So the sink adds no shuffle, though the design had one.
A table with a version column refuses a changelog. A row that is deleted and comes back with a lower version would stay deleted.

Reading the commit showed a fault that only keys expose. A task's few rows are carried to the commit, and those followed all staged parts. If one commit held two outputs of a subtask, as after an aborted checkpoint, the older could have stood.
Outputs now keep their order in a table with a key. Spark's test covers that, since there the partitions' order decides.

## What is left

- The sink has 5,300 lines, where the aim is 4,200. This added 600, and only the settings got shorter.
- A truncation could be applied for a topic of one partition, if a stream could carry a fenced delete.
- One stopped table stops the others of its task, since Connect fails whole tasks.
- Debezium's other connectors, Avro, and Connect's exactly-once mode for sources were not run. Nor was a restore of real nodes under a running copy, which only a unit test plays.
