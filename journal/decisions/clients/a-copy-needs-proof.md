# A database's copy goes on only where its events prove it right, or on the operator's word

## The problem

[An independent model-run test](../testing/trying-keys.md) found two ways in which the Debezium recipe made a wrong copy with no error. A table whose replica identity is an index lost its row 0 and kept deleted rows.
And a new column's default never reached the earlier rows, unless Debezium declared it. The manual listed a dozen more such changes as things to avoid.

I first dumped the events of 33 small tables from PostgreSQL 18 and Debezium 3.7, to see what a consumer can know.

| source | its events |
| --- | --- |
| an index as the identity: a delete | The key is a stand-in: the column's default, or else its type's zero. `before` has the index's columns, stand-ins in other required columns, and nulls in the rest |
| the same: an update of the index's columns | A delete of the stand-in, and an insert |
| the same: an update of the key | A plain update without `before`. **It is just like an update under the default identity** |
| the default identity: a delete of row 0 | Also zeros and nulls |
| a longer `char(n)` | The same schema, unless `column.propagate.source.type` is set |
| swapped names | The fields come in another order |
| `numeric` NaN, and large float arrays, `inet[]` and `numeric` that did not change | A null, and a warning in Debezium's log. `event.converting.failure.handling.mode=fail` makes that an error |
| an array of arrays | Nulls for numbers, even in that mode. For text, Java's `[Ljava.lang.String;@2597be99` |

## Which row an event changed

My first idea was to stop only at a delete of a zero key. The third row above rules that out: a changed key would still double its row.

| option | result |
| --- | --- |
| Ask the database's catalog | Not built. The sink would need a driver and a password for each kind of database, and would learn today's identity, not the event's |
| Look the old row up in the copy | Not built. It needs a flush and a read for each doubtful event, and the right to read. After Debezium's crash the row is rightly absent, so it would still stop |
| Debezium's `replica.identity.autoset.values` | Not used. By its documentation it acts when the connector starts, so it misses later tables, and the sink cannot see that it is set |
| Remember that a table has sent whole rows | Not built. One `ALTER` ends that without an event |
| **Each update and delete must prove its key** | Chosen |

The proof is an old row whose key cannot be a stand-in, or which has a value in a column that allows nulls. PostgreSQL lets no such column into an identity's index, so that row is whole.
The price is that the recipe now needs `REPLICA IDENTITY FULL`, or the table's topic in `accept.keys.of`. A table with only required columns needs that word too, once a key with a zero in it changes.

A `DEFERRABLE` key that one statement shifts gives: delete 1, insert 2, delete 2, insert 3. If the rows are otherwise equal, one row that moves twice gives the same.
So the delete of a key that its transaction has inserted stops the task, and the same word lifts that. The note keeps the hashes of 200 such keys, and after more any delete counts.

My first rule kept no keys, and stopped at any delete that followed a change of key. It stopped harmless updates of many keys, and missed a plain insert that takes a key early.
Keys in the task's memory would be lost at a restart. A Bloom filter of the same size would stop about one in five transactions of 100 inserts and 100 deletes, by arithmetic, and no manual could say when.

## Changes of columns

| option | result |
| --- | --- |
| Stop only where Debezium declares a default | As it was. Wrong for arrays, expressions and generated columns |
| Tell harmless changes from harmful ones | Not possible. `TYPE bigint` and `TYPE bigint USING 2 * n` give the same schema |
| Stop at every change, and take a set offset as the word | Not built. It must be given for each partition, and again after each restore |
| **Stop at every change, and name a code for it** | Chosen. The code is the two schemas' hashes, so it does not cover the way back. `*` gives the old behaviour to those who want it |

The cursor's note keeps the hash. Three things would have made that wrong:

- After a crash, Debezium sends events with the old columns again. An `ALTER` locks its table, so log positions order events across it, and the note keeps the position of the first event with the new columns.
- A partition's first event has nothing to be compared with. So the partitions of a topic agree on their first columns, through the cursor of one stream that has no rows.
- A `numeric` without a scale has the length 0 in a snapshot and 131,089 in the log. The hash leaves that out. About 100 other columns, of many types and defaults, were the same in both. For 71 of them I also compared an incremental snapshot, and a restart of Debezium.

## The test

`test_database.py` makes ten such changes on real PostgreSQL and Debezium. I ran the first nine with the sink as it was: it went on through all, and each copy was wrong. Now each task stops, with the rows from before the doubtful event.

## What is left

What no event shows is [one assumption](../../../docs/guarantees.md#of-programs-and-networks), with its list in the manual. One entry there is not quite without a sign: an array of nulls may stand for nested numbers. But it is also a legal value.

The source's types make each event's schema longer. One update of 30,000 rows reached the copy in 9.4, 11.1 and 11.3 s with them, and in 9.6, 11.0 and 9.7 s without. Those ran alternately, with everything on four cores.

The two settings have not been run with Debezium's other connectors, whose events have no `lsn`: there a replay across an `ALTER` stops the task again.
