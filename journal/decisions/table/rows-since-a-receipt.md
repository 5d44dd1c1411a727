This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.
[Stamps and timelines](stamps-and-timelines.md) is what was built from it.

# The rows since a receipt

## The problem

A job that runs every ten minutes wants the rows that came since its last run. Comparing two receipts' file lists gave 1,900 rows
where 100 were new, because compaction had joined them to old ones. Iceberg's incremental scan is right, but only while the
snapshots between are kept, which is [seven hours](history-by-time.md). The aims: every row once, after any time away, at the
cost of the new rows, and nothing added to a checkpoint's pass.

## What a row must remember

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Keep snapshots until every job has read them | The server would hold state for each job, and one forgotten job would keep every replaced file for ever |
| Never compact across a position | The server does not know which positions were saved, and every commit has one |
| A hidden column with the generation | Every pass would encode it, and stock readers would see it or stumble on it. A position would need a number for each tablet |
| Iceberg v3's row lineage | It raises the table's format for every reader, and stores two more columns in rewritten files |
| **The sequence number of the commit that added it** | Iceberg already gives one to each merged file, by inheritance, so passes and commits write nothing new. Only a rewritten file needs more |

A rewritten file keeps its inputs' order, and lists runs of rows in its footer. With commits of 100 rows of ten columns that was
0.43% of the file, as plain text; deletes have since added each run's merge to it. Compressing it was not worth a second encoding.

Three things prune, each before the next is fetched: the manifest's sequence number, the file's newest run, and the row group's runs.
The newest run is in the file's *name*. The manifest's own data sequence number would have been the natural place, but
[snapshot ids are derived from it](../testing/spec-review.md#compactions-deleted-entries), so it must be that of the version that the round read.
By that number alone, the first read after a delete would fetch the footer of every file that the delete had rewritten.

## The position

`57-5f0c2a527d1e` is the sequence number and 48 bits of the table's id. The number comes first so that a text which was cut short
is refused, where it would otherwise name an earlier version and repeat rows in silence. The empty text is refused for the same
reason: a file that a killed job left empty must not mean "everything".

We first meant to work the number out from the receipt's snapshot id, and change no stored type. That fails for a compaction, whose id
holds the version that it *read*: appends that overtook it would come twice. So the pointer in the manifest has the number.

| case | what would go wrong | what is done |
| --- | --- | --- |
| A pointer from format 1 has no number, and an idle table keeps it for ever | Publishing a version just to get one is a new step in the protocol | Its position says `v1`. The table's next version notes the number in a property. Files that format 1 compacted need no runs, since every position is later |
| That property is set while a round of maintenance is under way | The round's commit brings back the properties that it read | Each commit carries it over from its parent |
| `accept-loss` takes a table back to version 7, and a job has saved 10 | The new versions 8 to 10 would be skipped in silence | The next snapshot skips a million numbers, as epochs do. The job may see lost rows again, and misses none |
| `since` on a table's plain name | Unmerged rows have no number yet, and would come again | Refused. The command checkpoints first |

A whole bucket that is restored from a backup cannot know what it once gave out, so the manual says to restore the job's position too.

## Once, though the job is killed

A position is not enough: the job must store it atomically with its output. A stream's cursor already is that, so the README's job
needed no new mechanism. Its test kills it before each of its own lines, and at sixteen points in the client's threads.

## What it costs

`python/tests/benchmark_since.py`, one run, on one node with the `s3` profile's delays, and 8 cores for node, store and job. Each
figure is from the Python call to the last row. The 50 reads at each size have several rounds of maintenance between them.

| rows in the table | 1,000 new: median, worst of 50 | 50,000 new, over 50 commits | all rows |
| --- | --- | --- | --- |
| 1 million | 97 ms, 290 ms | 167 ms | 615 ms |
| 10 million | 97 ms, 214 ms | 222 ms | 2,407 ms |
| 100 million | 79 ms, 181 ms | 175 ms | 6,817 ms |

That is the store's delay for the metadata file and the data, and does not grow. The two worst cases, on the lake alone with the
store in memory, best of eight:

| 1,000 new rows of ten columns | time | bytes read |
| --- | --- | --- |
| in a table of 30,000 files | 5 ms | 36 kB |
| the same, once a round has folded them into the working manifest | 42 ms | 2.1 MB, of a manifest that stops at 4 MiB |
| just compacted into a file of 391,000 rows | 7 ms | 0.7 MB: the last row group, which here was a small one |
| all of that file, for comparison, which is about the most that one row group costs | 57 ms | 11.5 MB |

A pass runs the same code as before, and was not timed again. A receipt is about 30 bytes longer.

## Checks

The simulator reads every receipt since earlier ones, and compares with the difference of their rows. Its lake is a toy that shares
`Lineage` and `Position` with the real one, so footers and manifests are left to `SinceTest`, which draws appends, overtaken rounds,
schema changes and expiry at random, and to the history check's followers.
