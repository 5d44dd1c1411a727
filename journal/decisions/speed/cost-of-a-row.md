This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line.

# What a row costs once it is logged

## The problem

Of the 3.2 cores that [three nodes took](steady-cpu.md), a third went on rows after they had been accepted: packs and passes 510
thousandths of a core, the heir 250, the log's encoding 164, the collector 99 and maintenance 66. In a burst a pass took 1.25 ms and its
Iceberg metadata 0.4. The aims were 300 for packs and passes, 100 for the log and 80 for the heir, and 0.6 and 0.2 ms.

**The log and maintenance are cut, and a backfill keeps up. Packs, passes and metadata are no cheaper,** because half of them is Zstandard, which the
size of files does not let us weaken, and the other half is spread thin.

## How it was measured

`LakeBenchmark burst` packs and merges tables with the main load's rates and ages, so a pass has 2,700 rows in ten blocks on average, and 8%
of them are not packed. Its old form passed whole batches, and its commits had been failing unseen just before their end.

The machine was shared, and one build's figures moved by half from minute to minute. So builds were loaded into one JVM, each two or three
times over, and took turns at twenty tables. That repeats to about 2%. *Busy* and *calm* are the host's two states.

Nodes were profiled on a third of `all-merged --deployed` with `merge-age=60s`: two nodes, the load and the store on one 8-core VM, old and new
in turn. Those figures are tripled, to stand for the main load.

## The floor

Nanoseconds for each row on a busy host, by column. The pack's figures include the rows that a pass encodes.

| | id | time | user | UUID | 2 labels | amount | URL | text | all, with decoding and footers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| pack | 22 | 10 | 20 | 16 | 77 | 24 | 68 | 522 | 881 |
| of that, Zstandard | 14 | 0 | 0 | 8 | 0 | 5 | 0 | 464 | 491 |
| pass | 25 | 26 | 70 | 11 | 45 | 17 | 82 | 10 | 437 |
| of that, Zstandard | 18 | 11 | 30 | 4 | 16 | 8 | 30 | 3 | 122 |

One column of free text is half of everything. With Java taking no time at all, a pass would take 0.44 ms of its 1.18, and in the nodes
Zstandard alone is 260 to 300 thousandths of a core. So both aims allowed Java next to nothing. I had believed that a pass was mostly fixed
cost for each column and page. It is not: a file of a few rows takes 0.12 ms.

Zstandard is bound through the foreign function interface, its contexts are used again, and its calls cost nothing that shows. Its settings trade badly:

| | pack, ns a row | pass, µs | file, bytes a row |
| --- | --- | --- | --- |
| level 1 | 1,041 | 1,331 | 88.3 |
| matches of 7 bytes or more | 1,013 | 1,309 | 89.5 |
| a table of 1,024 hashes | 973 | 1,264 | 94.4 |
| level -1, which has no Huffman codes | 975 | 1,134 | 109.9 |

Files are already up to 1.1 times a fresh encoding, which is the limit.

## What each change gained

Thousandths of a core, as the mean and the range of eight alternating pairs on two VMs. The new side also has [the new append path](append-path.md).

| | before | now | aim |
| --- | --- | --- | --- |
| encoding the log | 152; 123 to 189 | **89**; 73 to 106 | 100 |
| the heir's decoding | 84; 69 to 103 | 70; 56 to 83 | 80 with its applying and download |
| its applying, which the append path changed | 90; 74 to 115 | 69; 53 to 86 | |
| maintenance | 96; 69 to 134 | **14**; 11 to 20 | |
| packs and passes | 590; 518 to 687 | 628; 571 to 699 | 300 |
| the collector | 108; 85 to 132 | 106; 91 to 123 | |

Packs and passes show no gain there. Zstandard's own time for the same bytes was also 6% higher on the new side, and I did not find why. In three pairs of
`third` a checkpoint's pass took 1.3 to 1.6 ms before and 1.6 to 1.8 now, and its commit 0.19 to 0.24 and 0.31 to 0.34. The two sides' benches
deal out cores differently, and again the same compressing was slower too, so that pair shows only that the aims are missed.

**The log is stored as it is.** Level -200 saved 4% of the bytes, and was 32% of encoding an object and 20% of reading one. Level 1 would
halve the bytes, for about 280 thousandths of a core. That is the right trade only on a link that is short of bandwidth, and there is no switch for it.
Appends are now written by hand too. [Earlier](../shard/encoding-once.md#the-log) that had shown no gain in a loop, where every field is in the cache.

**Compaction copies large row groups.** A busy table's merges make files of about 6 MB, which compaction decoded and encoded again. A row group of
4 MiB or 65,536 rows is now copied, if it has the current schema and its footer states every bound. The file's bounds come from those. Such files have
row groups of half the size that they had.

**A pass encodes its unpacked rows on several cores,** a megabyte to a slice. On a node with only a hot table, of two tablets and 25,000 rows a second,
the mean of 21 checkpoints went from 651, 697 and 626 ms to 595, 590 and 609. What is left is mostly trips to the store. Cutting such a pass into
smaller pieces would have overlapped its uploads too, but makes a file for each piece and partition.

**The dictionary's keys are two words,** which for a value of up to 16 bytes are the whole of it, and its table is sized for the column. That took 7% off a pass
and 3% off a pack in the benchmark. In the nodes the look-ups went from 98 to 88, which the whole does not show.

**Late rows.** A tenth of the rows were up to six hours late. Sorting them had boxed and transformed every row's value, and then copied runs of rows
into growing arrays. A row now takes the partition of an earlier one with the same hour or value, and columns are gathered whole.

| partitioned by | files | pack before, ns a row | pack now | pass, µs | commit, µs |
| --- | --- | --- | --- | --- | --- |
| day | 1 | 802 | | 1,084 | 231 |
| hour | 7 | 1,186 | 953 | 1,836 | 310 |
| 8 buckets | 8 | 1,267 | 961 | 2,987 | 422 |
| a label | 40 | 1,719 | 1,263 | 6,273 | 784 |

So a late hour costs a checkpoint 0.14 ms, which is what a small file costs, and packs a fifth more.

## Beside a backfill

`beside-a-backfill --deployed` on 16 quiet cores, one run a row. Checkpoint p99 in ms.

| | cores a node | small tables before it | their worst beside it | their other four | the backfill's own two |
| --- | --- | --- | --- | --- | --- |
| as it was | 4 | 586; 474 | 2,068 | 522 to 624 | 3,842; 2,251 |
| the load makes large appends on nice threads | 4 | 771; 637 | 1,597 | 783 to 1,157 | 3,230; 2,656 |
| the same, leaving the load and the store 7 cores | 3 | 522; 508 | 730 | 523 to 581 | 4,911; 4,338 |
| again | 3 | 437; 514 | 825 | 486 to 552 | 3,353; 2,791 |
| **and passes of 256 MiB** | 3 | 519; 434 | **883** | 407 to 572 | **930; 533** |

**The first miss was the bench's.** Twenty jobs making 1.2 GB of rows held every carrier of its virtual threads, so checkpoints began 800 ms late while the nodes were
nearly idle. In the second row the load and the store shared four cores, and the store answered late. The worst burst that remains is the first beside the backfill.

**The backfill's own wait was a backlog on an idle node.** A tablet has one pass at a time. One of 64 MiB was two pieces, and spent most of its 0.7 s on uploads
and its commit, so a tablet merged about 85 MB a second while 60 came in. Smaller pieces would have made files that compaction copies again. So a pass now takes
256 MiB, in the same pieces, and keeps all four going. With one such table on one VM, in three alternating pairs, its worst checkpoint went from 2.7, 3.1 and
3.4 s to 0.21, 0.54 and 0.28, on the same memory. The small tables may pay for it: their worst burst beside it was 708, 731 and 556 ms before, and 674, 1,015 and 916 after.

## What gained nothing

| idea | result |
| --- | --- |
| decoding batches without a branch for each null; unpacking indexes a word at a time | within 2%, either way |
| a hash of whole words with no loop, under the old table | no gain on its own |
| a look-up without branches for 8-byte values | 1.5% of a pass, for 45 lines |
| schemas kept as text in metadata, and Avro headers encoded once | 232 against 233 µs a commit |
| the compiler's usual trap limits | 5% of a pack. The limits of 0 also turn each capturing lambda into a call to the VM, 2% of a node. They [stay](cold-jvm.md) |

A commit takes 0.03 to 0.07 ms in a loop, 0.1 to 0.25 between passes, and 0.6 to 0.9 in a JVM's first 400. So it is paying for cold caches and cold
code, and trimming its work does not show.

## What is left

- **The heir still applies every append.** Keeping log objects unread until a takeover would save most of its decoding and applying, and
  cost that takeover 15 to 30 s of appends: 0.3 to 0.6 core-seconds when there are none to spare. Its download would remain, at about 110.
- Going from batches straight to pages would save about 9% of a pack, as a second path for flat schemas in one partition.
- Two objects stand for each logged batch for up to 30 s, and copying them is perhaps a quarter of the collector's time.
- **The bill** is not cut. Logs are $2.16 of its $4.15, and a `gather` of 108 ms would bring it under $4, for about 5 ms on an append.
