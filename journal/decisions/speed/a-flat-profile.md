# What is left of a checkpoint is flat, and a third of it is the handshake

*After passes, commits and uploads were made cheaper, where could another third come from?*

**Not from any one place that we found, and no target of the burst is met.** The one large gain is [a merge timed before the checkpoint](merging-before-a-checkpoint.md), which a single burst cannot show. The rest are for large tables, old tables and whole jobs.

## Method

All of this ran on four cores of a crowded Zen 4 host, which held the nodes, the load and the blob service, with `--deployed`. The host often withheld a quarter of the cores, so waits mean little, and CPU varies by a fifth between runs.
CPU is from async-profiler with kernel stacks, above the rate of the six seconds before. Unless a section says otherwise, one node took 667 checkpoints of about 4,500 rows, half of them still logged.

## The account

| line, µs a checkpoint | measured | its largest parts | floor |
| --- | --- | --- | --- |
| handshake, **on the workers too** | 950 | RSA 460, ML-KEM and X25519 230 | 450 |
| pass | 890 | dictionaries 290, logged batches 150, reading the cache 110 | 50 |
| uploads and log requests | 670 | the kernel 210, TLS 140, one copy 55 | 250 |
| socket loops | 600 | the kernel 200, two keep-alives 65 | 100 |
| the loop | 480 | the pool's dispatch 75 | |
| commit | 200 | nothing over 40 | 2 |
| encoding the log, collector | 190 | | |
| compilers | 440 | mostly on idle cores | 0 |

On a quiet machine `scripts/burst-threads` gave the workers 1,563 and the handshake threads 811, of 4,640. Workers answer handshakes before each slice, and here that was a fifth to a half of their time. So the passes are smaller, and the handshakes larger, than those lines suggest.

## Guesses that were wrong

**"The first burst is cold."** Its workers had cost 1,970 µs, against 1,250 in later bursts. But code that was interpreted or only quickly compiled took 272 µs in a first burst and 232 in a second, over all threads, and no method had over 9.
The warm-up has done its work. The gap was between different runs, of which the first met a marking of the heap, and that is the likelier cause.

**"A pass decompresses and transposes."** It decompresses nothing, and logged batches are columns already. It copies finished pages, and hashes the values of the columns that get a dictionary. Writing logged rows without one would save about 115 µs and add 90 kB, which by arithmetic cost 70 to send.
The copies that a raw page could still lose stay within the processor's cache, and come to about 30 µs.

**"More passes at once starve the loop, and so make the slowest append slower."** One node on two cores of its own took 333 checkpoints every 6 s. Between bursts we changed the niceness of its workers and handshake threads, eleven bursts each way.

| median over the bursts, ms | nice 5, as it is | nice 10 |
| --- | --- | --- |
| appends in the burst: p99; slowest | 348; 385 | 330; 373 |
| the slowest append of any burst | 528 | 492 |
| checkpoint p99 | 1,059 | 1,216 |

Giving the loop a larger share bought appends under 20 ms, and cost checkpoints 150, so nice 5 stays. No append came near the 620 to 920 ms of the full-size runs. **So that is not reproduced, and its cause is not known.**
What this rig lacks is a full heap, and three nodes that together exceed a bucket's rate and get their log writes refused. Look at those two next.

## What each change gained

**A checkpoint's pass begins while the one before commits.** Real runs of one hot table were 11 to 17% slower with the new build, and their appends 8 to 18%, so they showed only the host.
The simulator then ran 180 checkpoints for each cell, with 45 ms for a PUT and 100 for a data file. These are the mean and the 90th percentile, in ms.

| tablets; time between checkpoints | before | first version | as it is |
| --- | --- | --- | --- |
| 1; 1.5 s, with a background merge each second | 274; 418 | 234; 301 | **231; 304** |
| 4; the same | 357; 437 | 338; 410 | **338; 410** |
| 1; 0.15 s | 456; 608 | 404; 545 | 420; 550 |
| 4; 0.15 s | 624; 778 | 522; 650 | 522; 650 |
| 1; 0.31 s | 243; 357 | *254; 366* | 244; 351 |
| 1 or 4; 1.5 s | | no change | no change |

The first version was slower in one row. A merge that finds its table busy is logged alone, and its version then takes two more trips. So with one tablet the later pass now stores its files, and then waits for the earlier version.
Checkpoints that come without a pause make 18% more passes than they did.

**A copying pass ends a file at 3 MiB.** The blob service gives a connection 80 MB a second, so a full tablet's one file took about 200 ms longer than a small one, and now takes about 40. That is arithmetic, and was not timed.
Cutting the pass's *input* would also spread its encoding, but would multiply the files of rows that lie in many partitions.

**No large arrays on a checkpoint's path.** Files over 2 MiB were copied out of their pages, and packs over 4 MiB were read into new arrays. Now a scan reads ranges from the pages, and four buffers of 20 MiB are made after the warm-up.
A profile of allocations over two bursts then showed two arrays of 2 MiB, both a workspace that grew. Packs are still built in new arrays of up to 4 MiB, about one a second, but they wait for a burst to end.

**A version is compressed 4 s after its commit.** That takes about 100 µs out of each checkpoint of a table with some history, and saves its reader from unpacking it. New tables never paid it.

**A job's read** no longer encodes a footer or copies its file twice more, if it wants all of a small file. It cuts the metadata file where it had parsed it, and parses what is small and at hand on its own thread.
Each job leaves two copies of its file as garbage, where it left four. **The gain in CPU is small at best.** Two builds ran side by side, with ten jobs a second on nodes that were still cold. The scans' threads took 1,382 µs a job against 1,547,
though the other threads of the newer build took up to 14% more, or in the case of the log's encoding 51%. In one pair of real bursts they took *more*: 768 and 923 against 585 and 710. Sending the replies, which had not changed, took twice as long in those runs too.
I suspected repeated scans, but both builds copy exactly the same rows. I did not find the cause.

**Smaller ones, none timed on its own:** a thread keeps its RSA `Signature`, whose set-up was 20 to 30 µs and is gone from the profile. The pool looks at its busy workers once, and only if a job is queued.
A commit of parts finds their lists in memory, which is one trip of five.

## At full size

Single runs on quiet 32-core machines, not alternated. The later one has all of that day's other work too, and three zones, which make the socket loops dearer. `many-tables` and `whole-job` were not run again.

| `dense --deployed` | before | after, with `--zones 3` | target |
| --- | --- | --- | --- |
| checkpoint p50; p99, ms | 804; 1,217 | 863; 1,120 | p99 800 |
| the hot table | 1,105 to 1,692 in earlier runs | 925 | 800 |
| CPU for a checkpoint, ms | 4.64 | 4.84 | 3 |
| of which the optimizing compiler | 0.45 | 0.69 | |
| append p99; the slowest | | 334; 677 | p99 350 |

## Why the targets are missed

These are sums of the lines above, and were not measured at full size.

| target | reason |
| --- | --- |
| 3 ms a checkpoint | The handshake, the connection and four PUTs take about 2.2 ms, most of it in the kernel and in TLS libraries. With the loop and the commit that is 2.9 before any row is written |
| `dense` in 0.8 s | At 4 ms the cores are full for 0.8 s, and the store's tail adds 0.25 to 0.3 |
| `many-tables` in 1.3 s | Its 7,000 tables make 28,000 PUTs, which eight buckets take in 1.0 s. Arriving and the last commit add 0.35. A table costs the nodes 1.5 ms with its share of a job, which is another second of the cores, and the two overlap only in part |
| `whole-job` in 1.5 s | Its five trips take about 0.9 s with idle cores, and a job costs 7 to 9 ms, which is 1.5 to 2 s of them |

## What is left

- **The optimizing compiler** is a seventh of a first burst's CPU. Here it ran mostly once the passes had ended. Whether it delays any checkpoint on a quiet machine, and what it compiles there, was not looked at.
- **Feed the store sooner in `many-tables`.** Workers answer eight handshakes for each pass, so the buckets idle until the crowd is greeted. One for each pass might gain 0.1 s by arithmetic, but more jobs would dial twice after a kill. Not built.
- **Let a job read its new file from the store** while the node is in a burst. That would save a node about 1.2 ms a job, mostly the relay. Python cannot check a small file's name, and each job would pay a handshake.
- **A large reply leaves in writes of 64 kB,** since TLS stops at the socket's high-water mark. By estimate that is 0.1 ms a job.
- **The key exchange** runs in BoringSSL's portable ML-KEM. AWS-LC's is vectorized, but Netty has no way to call it.
- A background merge that ends just before a checkpoint's pass still makes a version of its own, which that checkpoint then waits for.
