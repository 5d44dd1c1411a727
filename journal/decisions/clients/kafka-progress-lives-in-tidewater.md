# The Kafka sink's progress lives in Tidewater, and Connect tells it what an operator wants

**The problem.** Progress had two masters: the tables' cursors, and a Kafka commit that holds 4 KiB and that operators erase. From what was left, the sink guessed whether an offset had been skipped, mirrored or lost.
Over twenty fixes added gaps, strays, stamps and notes, and the sink grew from 1,455 lines to 4,199. Four known issues remained, each a wrong guess. It also ran on in silence when retention overtook it,
and took the zero id of old brokers for a real one, which gave 210 rows for 110 records.

Earlier entries say that no sink can tell what an operator did. That was wrong: Connect calls `SinkConnector.alterOffsets` before every set or reset through its API.

**Chosen.** Each partition has one record in Tidewater, and a task goes by nothing else.

1. The record holds how far the sink has read, the cluster and topic, where the connector began there, the skips, and the cursor that each table had reached. It is saved before each commit.
2. A task that starts compares every listed table with the record, and reads again for those that are behind. The record stands still meanwhile, so a kill in a refill needs no state.
3. The hook rewrites the record, with the tables' cursors as they are at that moment. So a set accepts the losses before it and none after it, which the commit could never show.
4. Whatever the record does not explain stops the task: offsets that Kafka has deleted, another cluster, a commit without the sink's signature, a listed table without its stream, a topic without an id.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How is a restore noticed? | The table's cursor is below the recorded one | A stamp of the table's id in each cursor shows that there was a restore, but not whether it lost anything. A quiet table would stop the task once its cursor had expired from Kafka |
| When is a table listed? | With the place that depends on it | Before its first row costs a write for each new table, and adds nothing: rows past the saved place are read again anyway |
| Where does the record lie? | In a progress table. A token that may not create one uses the topic's own table | Always in the topic's table: that may not exist yet, a drop would erase a move, and adding a transform would change the home. Always in a progress table: every connector with a `write` token would stop at the upgrade |
| More tables than a cursor holds? | Further streams, saved before the first | One stream for each table and partition would use up a tablet's 100,000 |
| A mirror that renames topics? | Records count the connector's moves, and a partition of an earlier move stops | The cluster's id alone misses a move back, where the old record still matches |
| A topic id that changes on one cluster? | It is a new topic | Stopping at a commit for the old id would stop a running connector whenever a topic is made again, since consumers retry such commits |

**Retention.** A missing offset is normal in Kafka, so a jump proves nothing. Records after a jump are taken once the leader says that it still has the offset where the jump began, and each commit asks the same.
That costs two requests for a poll that begins after a marker or a filtered record. Asking only when rows are sent would be cheaper, but a real gap would then also cost the rows in hand, which Kafka no longer has.
One task took 600,000 small JSON records from one partition on loopback, on four shared cores, with the two jars alternating. Leaving out each worker's first run, plain records took 1.54 to 1.93 s with 0.4 and 1.42 to 1.57 s now.
Where a filter dropped the first record of every poll, which is the worst case, 0.4 took 1.22 to 1.74 s and this takes 1.88 to 2.25 s. That is about 0.5 ms for each poll, and a real network will add two round trips.
Connect never counts a marker at the end of a quiet partition, which would look like a lost record once it expired. So the sink reads past such markers with its own consumer.

**The upgrade.** A partition without a record takes one from 0.4's commit: its place, its start, and its ledger's offsets. The ledger names tables by a hash, so the sink lists the tables that its settings can reach.
A table that a field names, and that was dropped under 0.4, cannot be found so, and is made anew by its next record.

**Cost.** A reset no longer stores dead letters or skipped records that a table has passed: they are sent again instead. A move to a mirror needs its offsets set, even where MirrorMaker has translated them.
A task's start lists the streams of every table that its partitions feed. A table that is restored under a running task, and gets no record, waits for the next start.

The aim was a sink of under 4,199 lines, and it was missed: this change left about 4,400. The guesses that went were about as long as the record, its pages, the hook, the stops' messages and the reader of 0.4's commits.

**Tests.** `ProgressTest` draws restores, resets, sets and elections in any order, and requires every record that no set has excused, once. One of its first 50 seeds found a wrong guess: a skip began at the record's place, so a set just after a reset marked stored rows as skipped, and a later refill left them out. A skip now begins after the highest cursor.
`test_kafka.py` upgrades from a real 0.4 worker, restores a backup, and deletes records under the sink.
