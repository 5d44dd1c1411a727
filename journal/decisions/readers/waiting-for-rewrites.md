Superseded in part by [withholding versions](withholding-versions.md): the wait remains, but readers no longer get the table as it is.

# Readers wait, once, for the files that they would misread

## The problem

PyIceberg tests each data file in that file's own schema. After `float` became `double`, `x > 0.1` missed a stored 0.1f, and after `int` became `long`,
`n in (5, 3000000000)` found 2147483647. An independent model-run test found it. It lasted for good, since files were written again only for added
columns and decimals. On a table that Spark wrote, the same filter fails on the old bounds, or gives the same wrong rows if there are none.
So [listing the bounds again](../../bugs/lake/many-widenings-at-once.md), which made ordinary filters work, had also turned that error into a wrong answer.

Rewriting after every widening is one line. The hard part is the time until the rewrite ends, which [N32](../../bugs/readers/n32-pyiceberg-not-equal.md) and
[N29](../../bugs/readers/n29-spark-negative-zero.md) had left open too. "Change the schema, checkpoint, read" is the most ordinary thing to do, and its receipt was
wrong for as long as it lived. The opposite need is that five changes in a row should not cost five rewrites.

## Options

Only the last was built. The others were judged by reading our code and the readers'.

| option | why not |
| --- | --- |
| The catalog answers 503 until the table is rewritten | A large table is unreadable for hours, by every engine, for one reader's fault on one column |
| Rewrite first, and publish the schema afterwards | `add-column` takes hours, and each change has its own rewrite. A file of a wider type than its table is illegal, so the whole table would have to be staged |
| Keep the new schema from Iceberg until then | A receipt must hold the new column's values, so checkpoints would wait just as long |
| Rewrite small tables inside the change | No waiting state, but each change pays, and it misses rows that are merged later in the old schema, and upgrades |
| Leave the old bounds, so that PyIceberg fails | It breaks `n = 5`, which works today, and does nothing past the 100 columns that have bounds |
| Plan scans in the catalog, which would see the filter | PyIceberg turns that on for a whole catalog, and a receipt's file bypasses it |
| **Put the rewrite off, and let the first reader start it and wait** | Chosen |

## The design

A version's name says whether it has such files (`v-3o`), so the home knows without a read, and so does its next owner. A new stem was needed anyway, since
the last release judged widened tables sound. After a change, the rewrite is put off until the schema has been still for 10 s. A checkpoint or look-up
that would get such a version starts it, moves it to the front of the shard's rounds, and waits for up to `rewrite-wait`. If that runs out, nobody waits again until the
table is sound or changes again. In the worker pool and on the cores it stays below every checkpoint.

Released clients need nothing new. A seal's reply may already lack a receipt, and a watch may already say "committing".

One node on four shared cores, with the stand-in's `s3` delays, one run each:

| table | the first checkpoint after a widening | its files | the second |
| --- | --- | --- | --- |
| 21 kB | 0.38 s | sound | 0.04 s |
| 20 MB | 1.3 s | sound | 0.07 s |
| 78 MB | 2.6 s | sound | 0.02 s |
| 314 MB | 5.0 s | still outdated | 0.08 s |

Five columns added 2 s apart to a million rows rewrote 5,000,000 rows before, and 1,000,000 now. That is the putting off alone. The wait alone is what
makes `test_pyiceberg_filters_straight_after_a_widening` and `…_a_column_is_added` pass: with `rewrite-wait=0s` their float, decimal and added cases failed.
At first the `int` cases passed either way, because the telling row lay in a file that its bounds ruled out. `RenewalTest` has the waits, in simulated time.

## What it costs, and what is left

- A table of over about 150 MB, or a node with no spare core, still serves such files for a while. [The readers' page](../../../docs/readers.md) says so.
- If thousands of tables change at once, the next burst takes `rewrite-wait` longer, and most of them are not ready by then. That was not measured.
- A reader between two changes makes each pay for its own rewrite.
- Widening an `int` or a `float` now costs a rewrite, unless it is inside a list or map, where no filter reaches.

## Two other root fixes that were turned down

**Refusing `truncate` widths that are no power of two** would stop Spark's wrapped literal (K10). But `truncate(10, id)` is documented and in use, and only filters
within ten of the lowest integer are hit. Rounding the width silently would give a table another partitioning than it asked for.

**Declaring every decimal with 38 digits** would keep a running Spark stream from nulling a widened value. But every reader would see `decimal(38,2)` where it was promised
`decimal(9,2)`, Spark's arithmetic would lose scale, and existing tables would need the very widening that it avoids. Both faults show on Iceberg's own tables.

**Holding readers until an old release's files are rewritten** was weighed again, and not built. Nearly every table has a `double`, so each large one would be unreadable for hours after the upgrade, by every engine,
for a fault in two kinds of Spark filter. `RenewalTest` has the case as expected to fail.

## Right answers or errors, weighed a third time

The aim was that only a filter which would go wrong should fail, and every other read work. Nothing was built, since no writer can arrange that. These were judged by reading.

| option | why not |
| --- | --- |
| Statistics or partition values that make the bad filter skip the file, or fail | `!=` and `not` consult neither before they open a file, and the fault is in how PyIceberg then treats the file's own schema. Spark's fault is in the old file's footer |
| Refuse only PyIceberg, by its `User-Agent` | The catalog sees no filter, so all its reads and Polars's would fail for hours, the right ones too. A receipt's metadata file is read without the catalog |
| Show the earlier schema until the rewrite ends | A filter on the new column would fail, as wanted. But `select *` would silently lack stored values in every engine, and after a widening the new files would be illegal |
| Leave the old files out until they are rewritten | Rows would be missing, which is worse |

So the choice is between a table that is unreadable for a while and a few wrong filters, which the same readers also give on Iceberg's own tables. An operator can take the first with a long `rewrite-wait`,
which `RenewalTest.norIfTheWaitIsSetToOutlastIt` now holds. It is not the default, because one `add-column` would stop a large table's checkpoints for hours.
