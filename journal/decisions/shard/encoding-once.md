# Encoding a row once

*When is a row encoded?*

## The problem

A profile of b4ac9bc showed each row compressed three times (log, pack, merge) and copied about fourteen. Only a burst copied
pages, and only for tables without partitions, so a table partitioned by day cost 3.8 times the CPU a checkpoint. The copied
files had no dictionaries and a page for each 8 s, and were half as large again as fresh ones. There were three ways to merge.

Unless it says otherwise, a figure here is from the main load's rows, on a shared 32-core EPYC that was busy: times are good to
about a fifth, and sizes are exact.

## Dictionaries

The plan was to carry each tablet's dictionaries from pack to pack. We did not build that. It holds a dictionary in memory for
every column of every partition, makes a block depend on earlier ones, and needs a second path for the block after a takeover.

Instead a block stands alone. A column whose values do not repeat becomes a finished page, and that is four fifths of
the compressing. Any other column stays *loose*: its distinct values once, and indexes, not compressed. The pass hashes
only the distinct values into the file's dictionary, and compresses that once. A column under 4 KiB is loose too, since tiny
pages are slow to make and to read. Maintenance goes through the same blocks, so there is one way from a row to a file.

## The pack interval

Ten minutes of one table. *Size* is against b4ac9bc's fresh encoding. *Read* is the worst of PyArrow, Polars and DuckDB against it.

| rows/s | interval | pack, ns and bytes a row | pass, ns a row | size | read |
| --- | --- | --- | --- | --- | --- |
| 2.6 | 8 s | 550; 227 | 900 | 1.00 | |
| | 30 s | 670; 146 | 300 | 1.105 | 1.02 |
| | 60 s | 1,060; 134 | 350 | 1.07 | 0.87 |
| 4.7, the median | 8 s | 620; 212 | 670 | 1.005 | |
| | 30 s | 890; 136 | 240 | 1.08 | 1.03 |
| | 60 s | 940; 128 | 280 | 1.055 | 0.97 |
| 26 | 30 s | 920; 103 | 205 | 1.03 | 1.16 |
| | 60 s | 750; 97 | 140 | 1.00 | 1.06 |
| 256 | 30 s | 850; 91 | 180 | 0.995 | 1.03 |

At 8 s a quiet table's text
is under 4 KiB, so it stays loose: the file is as small as a fresh one, but the pack is twice the size and the burst does the
compressing. 60 s is 3% better than 30 s in size, and holds twice the rows in memory, at the owner and again at the heir.
So 30 s. Ten minutes are then 20 ranges, and packing again is gone.

## The log

One log object of 3,759 rows, which is 209 bytes a row before compression.

| Zstandard level | ns a row | to undo | bytes a row |
| --- | --- | --- | --- |
| 1, as it was | 569 | 167 | 99 |
| -5 | 423 | 72 | 126 |
| -20 | 229 | 55 | 157 |
| -50 | 112 | 27 | 181 |
| -200 | 37 | 14 | 200 |

A byte goes to the store once and comes back to the heir once, at about 1.1 ns each way over TLS on loopback. By that the best
level is none at all, by about 60 ns. We took -50 ([now -200](../speed/steady-cpu.md)), which still finds long repeats, and leaves room for a real network's cost.
It sends 1.8 times the log's bytes that level 1 did: on a link that is short of bandwidth, that is the wrong choice.

Reading an append by hand and not by reflection took its parsing from 170 to 300 ns a row down to 50 or 60. Writing it by hand
gained 6 to 20 ns, and was left out.

## What each step gained

Two nodes that share a third of the main load, `--deployed`, with `merge-age=120s`, on 8-core VMs that also ran the load and the
store. Thousandths of a core over the minute before the burst, from one profile each. The VMs' hosts differed by up to half,
so each column is scaled to make its load generator take 1.7 cores.

| | b4ac9bc | blocks by partition, every pass copies, no repacking (`a5cc1a0`) | and 30 s packs | and level -20, no rows in snapshots, the heir follows (`87a7cdd`) |
| --- | --- | --- | --- | --- |
| pass | 274 | 123 | 152 | 146 |
| pack | 284 | 219 | 188 | 136 |
| log, writing and reading | 241 | 265 | 267 | 246 |
| cache | 95 | 90 | 75 | 59 |
| the store's client | 235 | 355 | 326 | 380 |
| collector | 56 | 104 | 75 | 49 |
| sum | 1,185 | 1,156 | 1,083 | 1,016 |

That is far less than the 28% that a prototype on one node had promised, and the scaling is rough. Encoding halved, from 558 to
282. But the heir's reading of the log [took back](../log/following-the-log.md) what the lighter compression gave, and the store's
client grew, partly because it was rewritten between the first two columns. This load has six shards on a sixth of the main
load, so what a log object costs weighs three times what it does there.

A node allocates 14 bytes for each byte of rows, its standby included, against 26 without a standby before. What remains is
mostly one array for each place that a row rests: the frame, the slab, the decoded batch, the block, the pack and the file.

## Slabs stay

We meant to delete the slabs that logged batches are copied into. With rows living for 30 s they matter more than they did.
One node at a third of the main load, two VMs, in both orders:

| | collector, thousandths of a core | pauses in 75 s, ms | the longest |
| --- | --- | --- | --- |
| with slabs | 53; 31 | 1,478; 655 | 243; 185 |
| without | 156; 126 | 3,409; 2,230 | 467; 215 |

## A pass of any size

- A pass is cut into pieces of 32 MiB, four at a time, and a piece gives its files 8 MiB or 64 at a time. Each is let go once it is
  stored. Three tables of 200 columns and 11,000 partitions each merged in 31 s on a heap of 2 GiB, while their neighbours'
  checkpoints took 0.5 s at most. They used to wait a minute.
- What cannot be let go is the list of files. Past a budget its entries lose their statistics, and past another the rows of further
  partitions share a file under the table's unpartitioned spec. The alternative was to refuse the batch, which means computing
  partitions for every append, and still does not bound a generation.
- A list too large for a call goes to the table's home as an object. It used to be offered for ever.
- A file keeps the schema of its rows. A million rows followed by 300 added columns had been 2.7 GB of nulls in memory. Scans and
  maintenance, which must give the new schema, add the nulls a slice at a time.
- Rows that the encoder fails on are packed as they were logged, so the shard's log is still trimmed. So are rows whose blocks would
  be over twice their size.

## Large batches

A batch of 1 MiB or more is encoded and uploaded as a pack of its own, and then named in the log, in its stream's order. No rule
changed: it is R5 for a pack of one batch. One node with a third of `beside-a-backfill`, `--deployed`, on one VM, alternately.
The new side also has the new connection and scheduler, so the gain is not this change's alone.

| checkpoint p99, s | b4ac9bc | now |
| --- | --- | --- |
| small tables, worst burst before the backfill | 2.3; 2.7 | 0.95; 1.05 |
| small tables, worst burst beside it | 3.8; 6.8 | 1.8; 1.7 |
| the backfill's own, worst | 4.7; 14.9 | 1.9; 2.2 |
| append p99 | 4.8; 5.2 | 0.41; 0.45 |

The worst burst is the first beside the backfill, while its code is compiled. From the third on they are as before it. The price
is one more trip to the store for such a batch, and a PUT.

## The lake alone, afterwards

`LakeBenchmark`: CPU time of one thread, without garbage collection or JIT compilation, on an AMD EPYC shared with other work; runs
differ by up to 30%. Rows have ten columns and about 200 bytes, half of them free text.

| `merge` | 1 row | 100 | 1,500 | 40,000 |
| --- | --- | --- | --- | --- |
| Encoding, from logged rows | 0.04 ms | 0.2 ms | 1.6 ms | 42 ms |
| File | 1.5 kB | 13 kB | 132 kB | 3.2 MB |

A commit (manifest, list and metadata) takes 0.06 ms in a tight loop, and 0.4 ms between merges.

| `burst`: 2,000 merges, 13.3 million packed rows | Making files | Commits |
| --- | --- | --- |
| In a fresh JVM | 3.6 s | 2.0 s |
| Warm | 2.8 s | 0.8 s |
