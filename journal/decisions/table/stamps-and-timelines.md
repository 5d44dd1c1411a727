# The rows since a position: stamps in files, and timelines across restores

## The problem

A job that runs every ten minutes wants the rows since its last run. An independent model-run trial had to walk manifests for that, lost its place
when history expired, and in one variant doubled 120,468 rows of two million. [An earlier design](rows-since-a-receipt.md) settled what a row must remember:
the sequence number of the commit that added it. It was never released, and had three faults.

| fault | what is done now |
| --- | --- |
| After a restore it skipped rows in silence: back up at 1, save 2, restore, commit twice, and `since` 2 gave one commit | Timelines |
| Runs were text in the footer. Sorting would leave a run for each row, in a footer that every reader parses | Compressed bytes before the footer |
| Each kind of rewrite had to remember the runs | `FileRewriter` is the only path, and the encoder fails on a row without a stamp |

## Where stamps lie

Only the last was built.

| place | why not |
| --- | --- |
| The footer's properties | Stock readers parse them on every open. Our `LongFooter` also stops before it reaches them |
| An object beside the file | Another PUT for each file, and deletion, backup and `verify` must all learn it |
| A hidden column | Copying a row group without decoding would have to add a chunk to it, and a plain Parquet reader would show it |
| **Between the last row group and the footer** | Parquet keeps indexes there, so no reader minds. A backup copies it unawares |

The name has the lowest stamp, the highest and the size. So a scan knows from the manifest alone whether a file is wholly old, wholly new or mixed,
and a file of one stamp stores nothing.

Runs count from the first row's stamp, and not from the run before: in a sorted file, differences between neighbours have twice the range. A run of one row
has no length. 100,000 rows of 100 commits in random order take 105,947 bytes, or 8.5 bits a row against an entropy of 6.6. Bit-packing would take 7, but
needs a second encoding for the usual file, which has a few long runs.

A stamp is only the sequence. The earlier design also kept each run's tablet and generation, for deletes. A delete that must spare later rows can instead see to it
that no commit holds merges from both sides of its cut.

## Timelines

A position is a number and a timeline's id. The base table's pointer lists the timelines that have ended, and how far each came. It is in the pointer, and not in Iceberg's
metadata, because `accept-loss` writes no metadata, and a receipt is made without a read.

| choice | reason |
| --- | --- |
| The number is that of the last *append* | With the version's own number, a compaction after a backup would have made a position "undone" that had lost no row |
| A position is named by the oldest timeline that reached it | The text then changes only when rows are added, and the one in the metadata file stays true after `accept-loss` |
| `accept-loss` ends every table's timeline | A store that lost one log's end may have lost another's without trace. Ending a whole timeline refuses nothing |
| An undone position is refused for ever | The earlier design skipped a million numbers, so the job went on and saw the resent rows again |
| A pointer of format 1 or 2 is a timeline of its own, named by its metadata key | It has no sequence number. One shared text for "the last old version" would have meant an earlier version after a restore from an old copy |
| A scan judges the receipt's own position too | An undone version's files stay readable for a while |
| A restore that has to search for a version keeps only positions before it | What it finds may be a rival that was never committed, with the same number and other rows |

One bug was caught by the acceptance test and not by the simulator, whose toy metadata holds no position. A restored empty table is made afresh, so its metadata named the
first timeline of its new id, while its pointer had taken a branch from the clock. Its own receipt was refused. A restore now keeps the first branch: the new id is enough.

## Recovery after a restore

We first meant to tell operators to move the cursor back to where the input was restored. That doubles rows: the input's writers send the lost rows again, under new
stamps, and the output has them already. Nothing in the cluster can match them up, so the manual offers a rebuild, or one run that leaves out the output's keys. Its test runs the manual's own code.

## What it costs

`python/tests/benchmark_since.py`, one run. One node, the store with the `s3` profile and the job shared three cores of a crowded machine.

| rows in the table | 1,000 new: median, worst of 50 | 50,000 new, over 50 commits | all rows |
| --- | --- | --- | --- |
| 1 million | 94 ms, 222 ms | 170 ms | 430 ms |
| 100 million | 86 ms, 224 ms | 250 ms | 8,086 ms |

## Checks

The simulator's lake uses the real `Stamps` and `Timeline`. Its campaign caught the three mutations at seeds 1, 1 and 139. The last is `accept-loss` keeping the timeline, which needs a lost
version, a receipt of it and as many commits again. `SinceTest` draws appends, overtaken rounds, schema changes and expiry on the real lake, and `FixtureTest` reads each released format since its stored version.
