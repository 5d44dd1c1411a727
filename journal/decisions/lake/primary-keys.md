# Primary keys are resolved when a version is made, into position deletes

## The problem

Tidewater could only append. Changing 1,000 keys in 24 million rows meant a replacement that wrote 184 MB, and one update of 200,000 rows failed its job.
A copy of a database needs one row for each key, in every stock reader, and a feed of what changed.

The design was settled first, with a prototype and a model that tried 770,000 states. Its rules are K1 to K7 in `docs/architecture.md`. This entry records the engine as it was built.
[Shipping keys](shipping-keys.md) has the interfaces, the checks, the later figures and what is left.

## The options that the design weighed

| question | option | result |
| --- | --- | --- |
| How rows reach tablets | Route each key to a tablet | A batch would span logs, and lose its atomicity, its offset and its cursor |
| | Streams on several tablets | Tablets share no order, so the model found an older write winning |
| | One tablet | Chosen. One takes about 600,000 rows a second |
| What readers get | Copy on write | Nine times the CPU or more, at 3,000 changes |
| | Deletion vectors | The fewest PUTs, but ClickHouse fails on them |
| | Delete files that several data files share | Polars panics |
| | One position delete file for each data file | Chosen |
| Finding a key's older row | A stored index | It must survive takeovers, rounds and restores |
| | Scan the key columns, from a cache | Chosen. The cache is a function of immutable files, so it cannot go stale |

## Where the build left the design

- **The horizon is a property of the Iceberg version**, and no field of the log's `base`. A scan of changes reads a receipt, so only removals up to that receipt matter. A field of the current base would also have refused an older receipt that is still exact. Restores copy properties already.
- **Delete manifests never meet the other code.** A cached version keeps them in a list of their own. So compaction's policy, the relisting after a widening and the scan's positions did not have to learn to skip them.
- **Merged files always have spec 1**, even in a table without partitions. A pass makes a file for each label of its blocks. With the table's own spec, a change of partitioning could give two packs different labels, and so change their order.
- **A round gives partitions to one large file at a time**, after it has been joined. That writes those rows once more, and leaves the joining as it was. The rows go through the sorter with their partition as its first key. An open writer for each partition could have held 8 MiB each.
- **Markers expire by a short list of times** in the version's properties, since a row has a stamp but no time. A marker may last a sixteenth longer than `keep-deletes`. It lasts for as long as no round rewrites its file.
- **Resolving runs on the lake's decoding threads**, with memory leased from a pool of its own. It is no job of the worker pool. A pass holds its worker while its version is built, so a resolver that waited for a worker could wait for ever.
- **Hashed keys use SipHash-1-3** with a secret of the process. The prototype's Murmur3 has collisions that hold for any seed, with which one writer could have hidden another's row.

## Spark's incremental scan

A commit is an `overwrite` snapshot, and the incremental scan passes over those in silence.

| option | result |
| --- | --- |
| Call the commits `append` | Not built. That scan ignores delete files, so it would give superseded rows and markers as new rows |
| Leave the snapshot's operation out | Not built. Iceberg's specification requires it |
| **Give each snapshot a parent that nobody has seen** | Chosen. The scan fails with "not a parent ancestor", and time travel still works |

A stream then begins at the newest snapshot, and streams pass over a `replace`, so it could end without a row. I did not see that happen. A round's snapshot is called an `overwrite` too, which a stream refuses.
An incremental scan that is given no start, as Iceberg's Java library allows, still found nothing in silence, until [the catalog got a tripwire](shipping-keys.md#a-scan-without-a-start).

## What the tests found

The drawn test on the real lake passed at its first run, and on 45 seeds. So did 400 seeds of the simulator. Eleven mutations then showed that the named tests can fail. These faults were found by reading or by a small test:

- **A delete could leave an erased value for ever.** A round drops superseded rows, and older snapshots still reach them. A later filter finds nothing, and so planned no purge, and an idle table's history never expires. Now every round that leaves rows behind plans a purge. Its manifests have no entries for replaced files, whose bounds quoted the value.
- **A damaged file could not be given up.** That delete waited for its cut to be published, and publishing needed the file.
- **A job's parts were committed in the order of their ids**, and could pass acknowledged rows. A reserved batch now stores its place.
- **A full cache refused the keys of new files**, since nobody had asked for them yet. Their version is built before the files are stored, so it would have failed and been built again. New files now have a cache of their own.

## What each change gained

`KeysBenchmark` gives the CPU of one thread, without a network, on a crowded machine. Changes follow Zipf's law over scattered keys, with 10% inserts and 5% deletes, and a tenth of the table is superseded.
Figures are the median and the worst of three or five commits, in ms. The table has 50 million short rows in 220 files, and a commit writes about 230 delete files.

| build | keys | 3,000 changes | 300,000 changes | 300,000 after a takeover | its reads |
| --- | --- | --- | --- | --- | --- |
| first | counted | 211, 223 | 389, 400 | 2,104, 2,498 | 1,183 |
| first | UUIDs as text | 213, 220 | 652, 717 | 6,842, 7,493 | 1,647 |
| the next three changes | counted | 58, 58 | 176, 213 | 1,255, 1,292 | 724 |
| the next three changes | scattered numbers | 268, 274 | 599, 610 | 1,384, 1,416 | 724 |


The three were measured only together, but each moves another figure.

- **No bitmap of superseded rows.** The design had one beside the positions, compressed. Tidewater now reads the positions, and only markers have a bitmap. A commit's objects fell from 7.7 to 4.1 MB. The path is one run of a dictionary, and the positions are packed as differences, so nothing else is compressed.
- **A file whose keys ascend is searched**, and not scanned. That is the gap between counted and scattered keys.
- **Older files are not read for `_delete`.** That is the fall in reads.

A larger filter for a few new keys came after these runs, and its gain was not measured.

Files of under 1 MiB are joined in every round. That alone took a commit to 10,000 rows from 8.8 objects to 8.0. My first measurement showed no gain, because the benchmark's warm-up had grown its table tenfold.

Beside Paimon 2.1, as the design measured it on another day and with its own rows. Ours are the pass and the commit, with counted keys as Paimon had. Paimon's include its compaction, and ours do not include rounds.

| rows | changes | ours: warm; cold | Paimon: warm; cold |
| --- | --- | --- | --- |
| 10,000 | 3,000 | 4.5; 6.7 | 80; 140 |
| 1 million | 3,000 | 10; 48 | 97; 751 |
| | 300,000 | 191; 265 | 1,511; 2,307 |
| 50 million | 3,000 | 61; 1,168 | 320; 31,900 |
| | 300,000 | 252; 1,331 | 5,106; 38,900 |

## On a real node

`KeyedBenchmark` ran one node, the stand-in for S3 with its delays, and the client on four shared cores. Every key is as likely as any other, and each run checks its tables against an array.

| measure | result | target |
| --- | --- | --- |
| 300,000 changes to 50 million rows, until the receipt | 0.75 to 1.14 s, in eight runs | 2 s |
| 300 checkpoints at once, of 10,000 rows and 3,000 changes: p99 | 683 to 958 ms, and 471 to 565 without a key, so 1.4 to 1.9 times. A seventh pair gave 2,820 and 750, and I did not find out why | 1.6 times, for 2,000 |
| 50,000 changes a second to 2 million rows, for 90 s, on a very crowded machine | It kept up, and a checkpoint every 10 s took 0.3 to 0.8 s. The data files took 30 to 47 MB, where the standing rows take about 28 | 30 minutes, with under half superseded |

Not measured: 2,000 checkpoints on several nodes, a takeover on real nodes, 30 minutes of changes, and the disk cache's speed. One commit of 50 million rows took 9 to 10 s of CPU, since it sweeps its files several times.
A table without a key takes a few more null checks and completed futures in a commit. That was not timed alone.
