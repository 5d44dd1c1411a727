# Trying primary keys: the tables held, and the recipe for a database made wrong copies

An independent model-run test used tables with a key on real processes, from the manual, and compared each read with a plain dict. It then gave the Debezium recipe about 50 source tables that its test lacks.

## What held

| trial | result |
| --- | --- |
| The manual's commands, deletes by CSV and JSON, the order of a load's files, and a dozen bad definitions or inputs | Right, or refused by name |
| Three drawn runs of 16 to 24 tables, each with 20 to 50 keys, through 11 kills of a node. The keys were extreme integers, odd and long text, decimals, times, bytes, UUIDs and four columns at once, under each rule | 8,153 reads, none wrong |
| In those runs: streams, transactions that other writes overtook, parts, jobs with two outputs, `compact`, deletes by a filter, renamed and widened keys and versions, new partitions and sort orders. One run merged at 300 bytes, and one kept deletes for 1 s | Scans, counts, `get`, old receipts and PyIceberg were exact. A follower's copy was exact, or it got `bad_position` for cause |
| After each run: `backup --follow`, `verify`, and a restore that then took 20 s more of the same. After the last: `restore --table`, and `table locations` with the nodes killed | Exact and sound |
| 1.2 million keys, as text and as `long`, and 2.3 million changes with versions, through kills, compaction, a dropped column and retention | Arrow, Polars, DuckDB, PyIceberg and a follower were exact in each of nine rounds. `usage` counted the standing rows |

Not tried: Java, Spark, Trino, Flink, plain HTTP, several writers racing on one key, and damage.

## What broke

| source table | what happened | now |
| --- | --- | --- |
| partitioned | The snapshot went to the table's topic and the changes to its partitions', so the copy silently stayed at the snapshot | The recipe creates the publication, with `publish_via_partition_root` |
| a stored generated column | Each update made it null | The same, with `publish_generated_columns` |
| a `numeric` key without a scale | The sink stopped at the first row, saying that the key differed from the value. It compared two structs' bytes by identity | Fixed |
| `REPLICA IDENTITY USING INDEX` | Debezium gives a delete the key 0. The copy lost row 0 and kept the deleted row, and a changed key doubled its row | The sink [stops](../clients/a-copy-needs-proof.md) |
| a new column with a default | The sink stopped for eight kinds of default. It went on for arrays, `bytea`, `inet`, `numeric`, `1 + 1` and a generated column, which Debezium does not declare | The same |
| a large `inet[]` or `numeric`, without whole rows | An update made it null. The schema of the first is that of `text[]` | In the manual |
| a longer `char(n)`, swapped names, a truncated partition, and dates BC or `timetz` in a snapshot | The copy silently differed, and a `char(n)` key doubled its row | In the manual |
| a virtual generated column | After the manual's `REPLICA IDENTITY FULL`, PostgreSQL refused updates of the source itself | The manual warns of it |

A changed primary key, `TRUNCATE`, a larger scale, an infinite date and six more kinds of large value stopped the sink, as they should. Debezium's own snapshot fails on a large `money` value, and on two columns that differ only in case.
The manual's advice for PostgreSQL before 18 was not run.

At the time, those two faults seemed to have no small fix. A delete under another index looks just like the delete of a row whose key is zero. A new column whose first event has a value looks the same with a default and without.
Stopping at every new column would be safe, but would end the promise that the copy gains columns. A sink that could ask the database's catalog would settle both.

Three things had nothing to do with the rule for keys:

- A job's `append` failed while another thread was importing DuckDB, since it looked in `sys.modules` and did not use the client's helper that waits. Fixed.
- Threads that called `to_duckdb()` at once hung the whole process. They shared DuckDB's default connection, and a stack dump showed them stuck between its lock and Python's. With a connection each, it did not recur. The manual now says so.
  A connection for each thread by default would break `duckdb.sql` over the relation.
- `--key` cannot name a column that has a comma in its name.
