Superseded by [encoding once](encoding-once.md).

# When rows become columns

*Can a burst copy pages?*

## The problem

Once [the overheads](../speed/burst-overheads.md) were down, a profile of `full` put the workers at about 12 core-seconds of a
burst, for 5.5 million rows. Three fifths of that was Zstandard: each row was decompressed from its pack and compressed
again for Parquet. With a node dead there are 8 cores, of which ingest needs 2.5, so encoding alone took over 2 s.

## Options

| option | idea |
| --- | --- |
| at the merge | packs hold our native batches, and a pass decodes and encodes them |
| row groups | when eight packs are packed again, each tablet's rows also become a Parquet row group; a pass joins the groups |
| pages | a pack block *is* Parquet pages, without dictionaries, so that the pages of many blocks make one column chunk |
| no compression | a pass in a burst writes uncompressed pages. Not built: it doubles the bytes that the burst uploads, to about 900 MB |
| a faster level | [measured before](../lake/parquet-writer.md): 12% less time for 30% more bytes |

The first three are in commit 4967d87, "Measure three times for rows to become Parquet columns"
(`EarlyColumnsBenchmark`). It takes five minutes of one table, which is 40 packs, on one thread of a busy machine. Each
cell has two runs, in ns a row. The read is pyarrow's, on one thread.

| rows a pack | option | packing | merging | bytes a row | stock read |
| --- | --- | --- | --- | --- | --- |
| 37, the median table | at the merge | 831, 911 | 1,506, 1,865 | 89 | 1.8 ms |
| | row groups | 2,541, 3,269 | 103, 114 | 103 | 1.4 ms |
| | pages | 1,848, 1,798 | 80, 103 | 131 | 8.1 ms |
| 200 | at the merge | 617, 823 | 1,044, 1,311 | 83 | 2.2 ms |
| | row groups | 2,123, 2,359 | 55, 61 | 88 | 2.9 ms |
| | pages | 896, 962 | 47, 72 | 105 | 7.5 ms |
| 2,000 | at the merge | 617, 662 | 913, 977 | 77 | 18 ms |
| | row groups | 1,746, 1,925 | 86, 71 | 81 | 20 ms |
| | pages | 673, 962 | 116, 113 | 88 | 24 ms |

## The wrong guess

I wrote this benchmark to record a loser. I expected early columns to buy the burst with steady CPU, and for row groups
that is so: they triple the cost of packing, for every table, to help the one in fifteen that is checkpointed. But a pack
has to compress its rows anyway, and pages only change what it compresses. Packing and merging together cost *less* with
pages than before, and the merge falls to between an eighth and a twentieth.

## The choice

Pages, with both kinds of pass. Their price is in the file, so a pass copies only while checkpoints are queued or over 8 are under way, and
otherwise decodes and encodes as before. A burst is then as cheap as it needs to be, and background merges, lone
checkpoints and bulk loads keep their dictionaries. Maintenance rewrites the copied files with the other small ones.

| one run each, on the same noisy machine | checkpoint p50 | p99 |
| --- | --- | --- |
| `dense-kill`, at the merge (two runs) | 2,689; 3,521 ms | 6,050; 5,931 ms |
| `dense-kill`, pages (three runs; the last two under a profiler and a compiler log) | 1,421; 1,576; 2,245 ms | 3,181; 3,852; 4,813 ms |
| `dense`, pages | 867 ms | 1,693 ms |

## What it costs

- A copied file of the median table is 47% larger and takes a stock reader 8 ms rather than 2.
- Steady CPU rose by about 0.3 cores of 4, since background passes pay for both the pages and a fresh encoding.
- Partitioned tables gain nothing: their rows must be sorted into partitions, so they still encode, on idle nodes if need be.
- Rows logged under an older schema, and the last seconds that are in no pack, are encoded by the pass before it copies.
- A pack block is read by joining it into a Parquet file in memory and opening that. It is a copy too many, but there is
  one reader of pages. Fuzzing that path found that Parquet's own header reader allocates whatever a damaged header says.
