Superseded by [encoding once](encoding-once.md#a-pass-of-any-size).

# A pass over thousands of partitions

*What does a pass over thousands of partitions hold?*

A late backfill puts a few rows into each of hundreds of days. The writer was built for that: it sorts row positions by
partition and writes one file at a time, so no writer stays open for each. We took that to mean that memory did not depend
on the number of partitions, and did not measure it. It was wrong for wide tables.

## What a real node showed

One node with a heap of 1 GiB and `row-memory` at 128 MiB, the default proportion. Each table got 11 to 13 MiB of rows
with random days, and all were checkpointed at once. The figure is the most heap in use after any collection. It includes
old garbage, so it is an upper bound. One run each, on a busy machine.

| days drawn from | columns | tables | before | after |
| --- | --- | --- | --- | --- |
| not partitioned | 200 | 4 | 98 MiB | |
| 500 | 10 | 4 | 99 MiB | 106 MiB |
| 5,000 | 10 | 4 | 256 MiB | 161 MiB |
| 500 | 200 | 4 | 293 MiB | 245 MiB |
| 500 | 200 | 16 | 904 MiB | 767 MiB |
| the same, with a heap of 384 MiB | 200 | 16 | 71 full collections | none |
| 5,000 (about 3,200 touched) | 200 | 1 | 404 MiB | 211 MiB |
| 5,000 | 200 | 4 | out of memory | 968 MiB, no full collection |

A table partitioned by a column with 800,000 values also killed the node. In a cluster the next owner would run the same
pass.

## Three causes

The cost is files times columns, and has nothing to do with the rows.

- **Parsed statistics.** Iceberg's `DataFile` keeps six hash maps of boxed values, about 50 KB for 100 columns. Commits,
  scans and maintenance each held a list of them. `Entries` now parses one at a time, and what must be held is copied
  without statistics. Maintenance parses its manifests twice for that.
- **The pool charged a pass for its rows.** A file of one row still has a page and a footer entry for each column, so
  13 MiB of rows became over 100 MiB of files. A partitioned pass is now charged for up to 4,096 files before it starts,
  and for what it really made once it has encoded. The first charge is capped at two fifths of the passes' budget:
  nearly every pass touches one or two partitions, and a charge above the budget would drain the pool in a burst for nothing.
- **Nothing bounded one pass.** One whose files would take a third of the heap now fails while it sorts, and `status` says
  why. The table's rows stay readable by `scan`, and other tables carry on. Its checkpoints wait until the heap is larger.

## Not built

Uploading each file as it is finished would remove the second cost, but the lake would then write to the store, which
only the core does. It would not remove the limit either, since the merge's log record and its manifest list every file.
Refusing such rows when they are appended would be kinder than a stuck table, but the node would have to apply the
transforms on the write path and keep each generation's partitions in the manifest.

`acceptance/test_many_partitions.py` holds both cases. Its first two versions passed on the old code too, because their rows
were large enough for the pool to admit only a few passes. The present one runs the old code out of memory.
