# A pass reads, encodes and uploads in memory that is used again

## The problem

A burst is short of cores, and its passes were the largest line: 1,610 µs of a checkpoint's 7,640, with 890 more for the collector and 130 for reading the cache.
A pass allocated 750 kB besides its reads, so a node's 667 passes filled most of a young generation. The collection that followed then had to copy every file that was waiting for the store or was kept for readers.
On crowded cores one such pause took 522 ms.

The floor is to copy and sum the rows once, which takes about 40 µs on this machine.

## How it was measured

`PassBenchmark` runs packs and passes on one thread, over 600 tables so that their rows come from main memory. `dense` is a table of 2,850 rows in two packs with a quarter still logged, and `full` has the same rows in twenty packs.
The old and the new build ran side by side on a shared Xeon, where repeats differ by 15% and sometimes by 40%. Garbage is exact.

| µs of CPU; kB of garbage | before | after | floor |
| --- | --- | --- | --- |
| `dense`, a copying pass | 500; 750 | **374; 49** | 42 |
| `full`, a copying pass | 515; 479 | **424; 97** | 55 |
| a table of 250 rows, a copying pass | 152; 119 | 127; 53 | 4 |
| `dense`, a compressing pass | 1,005; 592 | 938; 53 | |
| `full`, a compressing pass | 858; 413 | 739; 99 | |
| `dense`, its packs | 2,218; 841 | 2,017; 254 | 1,270 for Zstandard alone |
| `full`, its packs | 2,380; 1,492 | 2,658; 668 | |

The last row's time was worse in that run. Its code only lost steps, so I take that for noise, but I did not repeat it. Files have the same sizes as before.

So a pass does not allocate *nothing*. What is left is small objects that die at once, mostly views of buffers and the footer's structures. No array of rows is allocated any more.

Inside a node, one profile of each build: a third of `dense`'s burst on four cores that also ran the load and the store. These are µs for each checkpoint, and include the hot table's compressing passes.
The second run's handshakes, which had not changed, took 13% less, so that much of the gain is the host's.

| | before | after |
| --- | --- | --- |
| making files | 1,050 | 610 |
| reading the cache | 170, on other threads | 70 |
| the collector | 160, one pause | no pause in this run, and one of 29 ms in another |

## What each change gained

**Files lie in pooled pages.** That is 340 kB less garbage a pass, and one copy less, which was 65 µs of the profile. The checksum in a file's name is summed while its bytes are in the processor's cache, and the PUT uses it again.
Pages are cut from arrays of 8 MiB, which G1 never moves. Zeroing them cost the first burst 33 µs a file, so a node now makes them when it has warmed up. That last step was not timed.

The danger is a hedged upload that reads its pages after they have gone to another file. Three designs were weighed:

| design | verdict |
| --- | --- |
| count references through Netty's buffers | One missed count stores another table's bytes, under a checksum that the store may not check |
| never reuse memory, but cut files from large arrays and let the collector free those | Safe, but one stuck upload of 5 kB pins 8 MiB, and each array counts towards the next marking |
| **never lend the memory: a `Body` can only be copied from, under a lock that its release takes too** | The socket needs its own copy in native memory anyway, so this costs nothing. A late attempt fails and closes its connection |

That failure does happen. The compiler's log showed the branch being taken in two of three bursts, which only the loser of a hedge can do.

I also ran 800 checkpoints against the bad store, with a pool of only 6 MB so that pages were used again all the time. Iceberg read every receipt's snapshot, and every value of every table was right.

Pages off the heap were not built. They would add 200 MB beside a heap that is already counted, and their first touch would fault inside the burst.

**The worker reads the cache itself,** into one buffer for each core. That is 220 to 700 kB less garbage, two hand-offs less, and the 100 µs above.
It must not wait for a disk that hangs. `RWF_NOWAIT` alone is not enough, since on a miss the kernel starts to read ahead, and that can block. So `mincore` is asked first, for 8 µs or so a pass. I know that from the kernel's design, and had no hanging disk to show it on.
Reading through the mapping would save a copy, but mapped pages count as the node's memory. The cache's sums now cover 4 KiB each and not 16, since a range of `full` is only 20 kB.

**Logged batches go straight to pages.** A batch is already columns of plain values, so small batches without nested columns are copied and never decoded. That is the other 360 kB of garbage in `dense`, 590 kB in its packs, and most of the table's gain in time.
The first version looked up each column's layout for each batch, and one-row batches became a quarter slower. Other shapes, as µs for a copying pass, after that was put right:

| | before | after |
| --- | --- | --- |
| 2,000 batches of one row | 400 | 370 |
| 300 columns, batches of 1 and of 20 rows | 8,463; 4,019 | 5,503; 3,923 |
| the same with 95% nulls | 5,055; 2,382 | 3,632; 1,374 |
| late rows over 30 days, which are still decoded | 1,839 | 1,512 |

**Memory bounds a checkpoint's passes.** A place was given back on the loop, so 21 places could leave cores idle while the loop was behind. Now the pass starts at once and waits in `TimeSlices`. It holds no bytes there, since it reads only when it has a core.
This saves no CPU, and I did not time it alone. An earlier prototype of it took one node's median p99 from 1,753 to 1,300 ms on a noisy host, and showed nothing on three nodes.

At first no checkpoint's pass took a place, and each showed as queued until a core took it. `BurstTest` found the fault in that: while the store held their reads, nothing showed as running. So a pass still takes a place if one is free.

Background passes keep their places. Without them, a node that has just taken over would start thousands of reads at once, ahead of its checkpoints' reads. Checkpoints keep them too if `workers` is below the cores, so the setting still means what it says.
`WorkerPool.triggered` could not go: placement and the status need to know how many queued passes are checkpoints'.

**The sockets say whether the link is full.** The old rule compared unstored bytes with those just stored. It could not tell a narrow link from busy cores, and it began every burst by distrusting the link.
Now the link is full while eight uploads still have 32 KiB in their sockets 20 ms after they began. It costs one timer and one system call for each file.

I narrowed one node's link to 60 MB/s for its burst, on crowded cores, and alternated the builds just before and just after this work. The p99 was 4,825 and 3,908 ms before, and 3,953 and 5,513 after.
In the last run the host was twice as slow as in the others. A first pair, of builds that also differed in others' changes to the store client, gave 4,033 and 4,882. **So no loss is shown on a narrow link, but none is ruled out either.**
The bytes that the burst stored were about equal in that first pair, and up to a fifth more in the slow run. Files can be made some way ahead of their uploads, and those get no warning.

## What was not changed, and why

**The packs' layout.** The file's dictionaries are now 40% of a copying pass in `dense` and 54% in `full`, and are all that a new layout could remove. Each way of doing so makes files larger, and a byte costs a node about 1 ns to upload.

| layout | CPU of a pass | files |
| --- | --- | --- |
| a row group for each pack (an earlier prototype) | 185 µs less in `dense`, 155 more in `full` | 12 to 15% larger |
| no dictionary ([measured before](a-cheaper-pass.md)) | 70 to 120 µs less | 122 kB larger |
| the packs' dictionaries end to end, with their repeats (by arithmetic) | 100 to 200 µs less | 35 to 55 kB larger, and no reader has promised to accept it |

The best of them would save 2 to 4% of a checkpoint, for a second format to read for ever.

**Zstandard in packs** is 63% of their time, and dictionaries 18%. Each byte is compressed only once, so the rest of the steady work could at best fall by a third.
Coding the text's letters without looking for matches would be several times quicker, but by arithmetic makes files a fifth larger. It was not built.
