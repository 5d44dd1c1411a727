# Spark and Flink took other rows for a replay, or never committed

An independent model-run test used both connectors from the manual, read their code, and counted rows against real engines. Every fault was silent but the last.

| what was done | what happened | now |
| --- | --- | --- |
| A Spark checkpoint folder is copied, the original runs one more epoch, and the copy starts | The copy's epoch had a stored number and more input, and was skipped: 2 rows of 3 | The cursor has a digest of the epoch's input, and another digest is refused |
| A query's table is dropped and made again | The query went on, without its earlier rows | Only epoch 0 may find no cursor |
| A continuous trigger | It ran. By reading, a restart gives a stored epoch's number to other rows | Refused |
| `once` is empty, as from an unset variable | It was taken as a name, so every later write would be skipped | Refused |
| Flink takes a savepoint, fails over, commits, and is restored from that savepoint | 600 rows for 400 | The cursor has the checkpoint's id, and another is refused |
| Flink's `checkpoints-after-tasks-finish` is off, and the input ends | The job finished with 0 rows of 2 | Refused when the job is submitted, as is unbounded input without checkpoints |
| A column is dropped and added again while a Flink checkpoint holds carried rows | The restore failed with `schema_conflict`, and those rows could never be stored | Carried rows are brought to the latest schema by column id, as staged ones are |

**Why the savepoint doubled rows.** A savepoint that does not stop its job holds commit *n*, which is not stored yet. A failover goes back to the last checkpoint, so the same job makes another commit *n*.
Number and job then matched, the savepoint's commit was skipped, and its source read on from the savepoint. Checkpoint ids are not used twice in one job.
A commit at the end of the input has the id 0, since a job without checkpoints must make the same cursor after a failover.

**Telling a Spark replay from other input.** Spark gives a sink only the epoch's number. These were weighed, and only the last was built.

| option | verdict |
| --- | --- |
| The count or a hash of the rows | A true replay of a query that is not deterministic would be refused |
| Allow a skip only in a run's first epoch | A copy's first epoch is exactly the one that is skipped wrongly |
| A digest of the folder's file `offsets/EPOCH` | Chosen. Spark writes it before the epoch and keeps it for a replay, and it has the time. It costs one small read an epoch, and relies on the folder's layout |

The way past a refusal was to delete the transaction's name, which now leads to a refusal itself. `accept-epoch` names one epoch, so left in a job's settings it excuses nothing later.

**A wrong guess.** The check for unbounded input first believed every source. Flink's older kind calls itself unbounded even when it ends, as SQL's `VALUES` does, and the manual's own recipe was refused.
The check then passed over every older source, so an endless `SourceFunction` without checkpoints ran and stored nothing. It now passes over only input formats, which `VALUES` is, since their splits are fixed.
The price is that a `SourceFunction` which ends, but does not say so, needs checkpoints too. Failing a running job once rows had waited some minutes was not built, since it would also fail a long bounded one.

**Not mended.** A query whose folder is deleted has a new id, and stores its input again. `once` inside `foreachBatch` leaves a name for each epoch, and a table holds 100,000.
