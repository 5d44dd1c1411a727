# Trying a database's copy: its stops held, and the operator's word reached too far

An independent model-run test followed `docs/databases.md` on PostgreSQL 18, Debezium 3.7 and Kafka Connect, after [the sink began to demand proof](../clients/a-copy-needs-proof.md).
It changed about 40 small source tables, each with a sink connector of its own, and compared each copy with its source.

## What held

| trial | result |
| --- | --- |
| A delete under an index as the identity, with twelve kinds of key, among them a UUID, an identity column, an interval, bits and a range | Each stopped before it deleted a row |
| A change from `FULL` to an index in mid-stream, the default identity, and a new partition that lacked `FULL` | Stopped at the first doubtful event |
| Updates of keys beside large values, and a row that moved between partitions | Equal under `FULL`. Otherwise the sink or Debezium stopped |
| Columns added, dropped, renamed and widened, a larger scale, a new default, a new or renamed value of an enum, another primary key, `TRUNCATE`, and a blocking snapshot | Each stopped |
| A kill of the worker between the stops and the words | The same codes, and the words worked |
| Copying seven tables again, two of them with changes while the connectors were stopped | Equal |

Not tried: topics of several partitions beyond what the suite has, a kill during a snapshot, a restore of a copy, and Debezium's other connectors.

## What broke

Each of these left a wrong copy and a running task.

| source | what happened | now |
| --- | --- | --- |
| A column was dropped, and later added again. The operator truthfully vouched for both | The copy kept the old values in rows that had not changed. If the operator had run `drop-column`, it left out all the new values instead, for good | The sink stops, and no word lifts that |
| Two tables with equal columns each gained a column, one with a default that was then dropped | Both changes had one code, so the word on the harmless one let the other pass | A code names its topic |
| A deferrable key with a row 0, under `FULL`, and no column that allows nulls | The error said to vouch for the key if the identity is `FULL`. That also lifted the stop for deferrable keys, and two of three rows were lost | Both errors name all that the word vouches for |
| A partitioned table | Its own copy was right. But the snapshot also made a copy of each partition, which never changed again | The recipe excludes partitions |
| An unlogged table, a table that another inherits from, and a virtual generated column | The first two kept rows from the snapshot, and the column was null | The recipe excludes them |
| A renamed table, and a table that another replaced by a rename | The new name's copy had only the rows that changed later, or kept the former table's | Listed among the changes that leave no sign |

The last three are not fixed, since no event shows them. They are a known issue, with a test.

The commonest remedy, copying a table again, could not be followed: the recipe gave Debezium no table for signals, and the manual did not show the signal. It has both now, and the suite runs them.
Debezium skips an incremental snapshot that fails, with only a warning. It did so for a virtual generated column. So the manual has the operator compare counts.

Debezium looks up a table's key when it reads an event, by name. So an update just before a rename came without a key, and stopped the sink. The connector's other task then stopped at the same event, which the manual now says.

### Noticing a column that comes back

| option | result |
| --- | --- |
| Stop at an event that has a column which the copy has dropped | Not built. It misses the old values, and stops a copy whose operator dropped a column ahead of the backlog |
| Keep the copy's columns that an event lacked | Not built. A partition that lags lacks a column that another has just brought |
| Keep the source's names | Not built. They make each cursor long, and a rename looks like a drop |
| **Keep the field ids that the source has ever had, and has now** | Chosen: two sets of bits in the cursor's note |

A partition that had no event while the column was gone does not notice. The topic's others do, at their next event.

## Must a plain `ADD COLUMN` stop the sink?

Yes, unless the operator has given `*`. `ADD x int` and `ADD x int DEFAULT 5`, followed by `DROP DEFAULT`, gave the same schema and the same first event, and only the second filled the earlier rows.
So a change of columns ends in equal tables only after a word. That is a real cost: a change that cannot touch a row, such as a new value of an enum, stops the sink too, and so does a transaction that inserts a row and deletes it.
The error does not say which column changed, since the cursor keeps only a hash. A sink that could ask the database's catalog would end most of these stops.

## The changed tests

The changes to `test_database.py` and `KeysTest` that came with the new rules are as strict as before. Each older assertion stands, and the words that those tests give lift only the new stops.

`test_stalled_rewrites.py` had come to accept any unhealthy status that named the stall. It now accepts one only after 30 s, with the refused upload as its cause and no other reason beside the waiting readers, and demands a healthy status afterwards.
It passed as it is, and with 35 s added to the stall.
