This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# Schema drift

## The problem

A producer that gained one field lost all its rows to the dead letters, and its cursor moved on. A column could not be renamed or
dropped, so the only cure for a mistake was to copy the table. A first user met both within an hour.

Storage was ready: packs, files and scans already matched columns by field id. The trouble is that **writers know only names**,
and stay open for weeks. Each choice below is about one way in which a name can come to mean something else.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| How is a rename or a drop sent? | as its own call, with a path and the id of the schema that the path is read in | As a whole new schema, like an add. "Drop the last column, add another of its type" then reuses the id, reads as a rename, and shows the old values in the new column |
| Who keeps ids unique? | the node, which moves new ids past every id that the table has had | The client. Version 0.1.0 numbers a new column after the current highest, which after a drop is the dropped one's |
| An open writer after a rename | carries on: its batches name their schema, so values follow the id | |
| An open writer after a drop | carries on, and its values for that column are not read | Failing it. Nobody could then drop a column without stopping every job |
| The same, once the name is used again | its next batch with rows fails, as `schema_conflict` | Carrying on, which loses values in silence while a column of that name stays null. Sending them to the new column, whose type and meaning may differ. Fencing every stream, which also stops writers that never knew the column |
| A new writer with a former name | its whole batch is refused, on any table | The dead letters, which is the fault that began this. Adding the column again, which lets any writer undo a drop or split a renamed column in two. Aliases, which would put a name's history into every reader of rows |
| Where is a column gained? | in a call of its own, before the batch has an offset | Inside the append. That puts inference and a wait for the home on the main path, and a batch that is refused after it was numbered holds up those behind it |
| How does a writer learn of the opt-in? | it asks whenever a row has an unknown column | Reading the setting at open. Turning it on would then need a restart of the job that is failing |
| A new name with only nulls | ignored, on every table | A `string` column, which fixes the type on no evidence |
| JSON text that looks like a time | `string` | Guessing, as `--like` does. That reads a whole file first, and a stream has only its first batch |

The check for a name that is used again runs when the record is applied, after the check for a repeat. So a replay agrees with the
owner, and a batch that was stored before the change is still acknowledged when it is sent again.

An HTTP writer has no client to remember its schema, so its handle ends with the schema's id. Without that, a rename failed it at once,
and a swap of two names sent its values to the wrong columns.

Two writers that bring one name take turns at the home. The loser's values meet the winner's type under the usual value rules.

The setting carries a version. Every call may arrive late, and a late "on" must not undo an "off".

## What stock readers found

I assumed that a new metadata file was enough, as it is for Iceberg's own `ALTER TABLE`. But a receipt names a snapshot, and a snapshot has
its own schema. On a table with no rows since the change, Polars filtered by the old names: after a swap of two it found 0 rows where there
was 1, with no error, and it panicked on a plain read. Each change now adds an empty snapshot, for one more PUT.

## What is left

- A first whole number makes a `long`, which then refuses `10.5`. Iceberg cannot widen a long to a double, and making every number a double
  would round ids. The row is refused aloud.
- A writer is stopped by a reused name even if it only ever sent nulls there. A large batch's rows are not in its record, so the check cannot look.
- Every schema is kept whole, so growth is quadratic. Writers stop at 1,000 columns and 200 schemas, at most 200,000 fields or 16 MB of a manifest.

## Why a table cannot be renamed

A table's name is its address. The hash of the name picks the shard of each tablet, clients of version 0.1.0 compute it themselves, and
tokens grant by its namespace. A true rename must move every tablet's streams, unmerged rows and packs from one log to another, with both
fenced. Nothing else moves state between two living shards, and that protocol would need its own model.

The cheap way is an alias in the new name's shard. But the old name could then never be used again, released clients would route appends by the
alias and reach the wrong shard, and a rename across namespaces would leave the rights behind. A blue-green swap, the usual reason to
rename, needs exactly the reuse that it forbids. So neither is built.

## Seeing a table

- The size is a call of its own. `describe_table` opens every stream and publishes waiting merges, so adding a read of the metadata and of every
  tablet to it would have taxed the main job. `measure_table` publishes nothing.
- Totals come from the snapshot's summary, plus the merges and generations in the manifest. Keeping them in the manifest would save one cached read,
  and add a number that every kind of commit must keep true.
- Metrics by namespace stop at 100 for each node, which is about 3,800 series. Only acknowledged work makes a label, so mistyped names cannot use them up.
- Who asked is logged by the node that the client reached, since the owner of a relayed call sees only a node's token. The line is written before the call
  goes on. Storing it in the shard's log was rejected: that log is trimmed within a minute.

## What it costs the main job

An append gains two look-ups of its namespace, a second histogram, a stored time and one test for null. In a profile of one node under a third
of the main load, burst included, the counters and both histograms had 16 of 8,317 samples, or 0.2%, and the other two had none. That is one
run, and far below what alternating runs could tell apart, so none were made. A checkpoint gains one histogram entry.
