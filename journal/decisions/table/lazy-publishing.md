Superseded by [versions on demand](versions-on-demand.md). Before that it was withdrawn as the default by [K9](../../bugs/table/k9-stored-table-an-hour-old.md).

# Publishing background merges lazily

*Why do background merges share a version?*

## The problem

A merge stored a data file and then Iceberg's three metadata files, every ten minutes for each of 30,000 tables. That was $3.60
of a bill of $6.43 an hour, and three quarters of it described versions that nobody looked at.

## What was built

A background merge commits its data file alone. The record already holds all that a manifest needs, so the version can be made
later, by any owner. It is made when:

- the table is looked up, which waits for it, so a reader of the catalog cannot tell;
- a checkpoint or a compaction wants it, in the same version as its own merge;
- six merges or 32 files have gathered, or six merge ages have passed, which bounds the shard's snapshot and how old a table is
  with every node down.

A table of several tablets is always published at once, since a look-up at its home cannot know of the others' merges. A look-up
that cannot get its version in 3 s answers with the last one, or else a broken bucket would stop writers from opening streams.

## Both ways

`full --deployed` with its 30,000 tables, 650 s and burst, but 60,000 rows a second from 1,550 jobs, so that it fits one 8-core
VM. The bill depends on tables and shards and hardly on rows. One run of each; the eager way is `merges-per-version=1`.

| | PUTs | GETs | an hour | when steady | nodes' cores | CPU for a checkpoint |
| --- | --- | --- | --- | --- | --- | --- |
| a version for each merge | 213,336 | 94,158 | $6.45 | $6.21 | 2.15 | 7.9 ms |
| lazily | 128,791 | 94,568 | **$3.99** | $3.76 | 2.11 | 8.7 ms |

The waits of these runs say nothing, since the harness shared the cores. Tables fall due by age evenly from the start, so even this
short run pays the lasting rate of versions. It is too short for maintenance, which adds about $0.40 either way.

Of the $3.99, by arithmetic: logs $2.16, data files $0.90, versions $0.45, the burst $0.22, reads $0.21. The logs are the next
thing to cut, and only by making appends wait longer: a `gather` of 125 ms would save $0.43.

## What it costs

- A first look-up waits for a commit, two trips to the store. Opening a stream is a look-up too, so a table that is polled, or
  written over plain HTTP, saves nothing.
- With every node down an unread table is up to an hour old, and not ten minutes. Receipts are not affected.
- Maintenance was due by commits, which would now have let six times as many small files gather. It counts merges too.

## Keeping a checkpoint's commit short

Publishing used to be joined to a pass by two futures that each completed the other. `Publisher.commitMerge` now does both in a
straight line: store the version beside the data, then submit the two records together.

A table's first version is made from its definition, so its first checkpoint reads nothing. A new owner reads its active tables'
metadata in its first minute, and keeps it.

Iceberg's builder of a data file derives an Avro schema of the partition each time, so a small class of our own stands in for it.
We expected that to explain why a partitioned commit had been profiled at 800 µs against 106 to 237. It did not. Thread CPU of a
partitioned commit in a fresh JVM, in three alternating runs:

| commits | Iceberg's builder | ours |
| --- | --- | --- |
| the first 667 | 1,257, 1,163, 1,176 µs | 971, 1,024, 1,032 µs |
| the next 667 | 456, 434, 484 | 388, 380, 352 |
| warm, in a loop | 29 to 40 | 24 to 27 |

So the cost is code that has not been compiled yet, with or without partitions. In profiles of a node's burst, commits are now 2% of its CPU.
