# A pass is a fifth cheaper, and commits run in rounds

## The problem

In [a burst on three nodes](a-burst-on-three-nodes.md), passes took 2.4 of 11.4 core-seconds and Iceberg's metadata 0.6. The aim was to halve both. **That was missed.**

## The account

One node under `third --deployed`, which shared four crowded Zen 5 cores with its load and its store. Figures are microseconds for each of 667 checkpoints, and include the hot table's passes.

| the file's dictionaries | unpacked rows: decoding; into a block | pages | footer | copies and checksums | reading the cache | metadata |
| --- | --- | --- | --- | --- | --- | --- |
| 320 | 105; 230 | 95, and Zstandard | 65 | 45 | 165, half of it waking threads and timers | 450 to 640 |

A file of 335 kB must be read, summed twice and copied twice, which is about 100. Nearly all that lies above that is work for each value: some 7,000 look-ups of 25 to 35 ns.

**Metadata costs what it does because its code is cold.** A commit takes 39 µs in a loop. Inside a node, timed one by one, it took about 600 alone, and 240, 170, 130 and then 105 when one thread ran several in a row.
Being preempted put it back to 300 or more. Only 15% of the time was in code that the optimizing compiler had not reached.

## What each change gains

| change | gain |
| --- | --- |
| **Commits run in rounds,** at most one in 12 ms, unless a commit is alone | By the figures above, 600 to 170 µs at a burst's rate. Runs showed much less: 216 and 242 ms of a burst became 218 and 148, and with TLS 428 became 301. A commit on a busy node waits 6 ms on average |
| One timer watches all reads of the cache | its thread, from 18 and 24 ms of a burst to 4 and 6 |
| The dictionary finds keys, entries and bytes in three loops. Bounds compare eight bytes as a number. Nulls are copied without a branch | "loops" below |
| A copying pass leaves pages raw from 64 bytes, not 1 KiB, if its row group has 4 KiB. Finished pages are copied once less, and the schema's part of a footer is encoded once | "pages" below |
| A copying pass drops a dictionary that saves under 3 bytes a value | "narrow" below |
| Pages up to 16 KiB use the Zstandard parameters of larger ones | On a page of text 16 to 22% less time, and 1 to 3% more bytes. A pack grows by 0.4% at most |
| A pass with 4 MiB of logged rows encodes them on several cores | A lone tablet of 25,000 rows a second, checkpointed every 2.5 s: p50 383 and 346 ms became 303 and 271. In a burst on four shared cores, nothing showed |

`LakeBenchmark`'s tables, in µs of thread CPU. Whole runs on this machine differed by 40%, so the builds ran in one process, under a class loader each, and took turns every hundred tables. Compare only within a row.

| a copying pass | before | loops | and pages | and narrow | no dictionary at all |
| --- | --- | --- | --- | --- | --- |
| two packs, a quarter unpacked | 390 | 337 | | 313 | |
| … another run | 561 | | 454 | **445** | 378, for 122 kB more |
| twenty packs | 417 | 376 | | 334 | |
| … another run | 592 | | 503 | **476** | 353, for 122 kB more |
| 250 rows | 123 | 108 | | 76 | |
| … another run | 181 | | 111 | **113** | 111 |
| 13 rows | 77 | | 80 | 79 | 79 |

Copied files grew by 1 to 2%. Packs and compressing passes take 7 to 13% less, with sizes within 0.6%.

In a node's burst, passes went from 843 and 638 ms to 716 and 584. On three nodes, `dense --deployed` had a p99 of 1,602, 1,828 and 1,875 ms before, and 1,884, 1,458 and 1,517 after, with others' changes too, and without the last row's.
The CPU for a checkpoint had medians of 7.05 and 6.50 ms. **Both ranges overlap, so no gain is shown there.** `many-tables` was not timed on three nodes.

## What is left, and why it stays

| option | why not |
| --- | --- |
| no dictionary in a copying pass | It saves 70 to 120 µs. An upload costs the node about 0.7 ns a byte without TLS, so 122 kB takes that back, and the link and the store pay too |
| joining the packs' dictionaries with their repeats | Readers may take a dictionary's entries to be distinct |
| pages straight from the logged batches | Half of decoding is the first read of cold memory, which stays. About 5 to 12% of a pass by the profiles, for a second shredder that suits only flat tables |
| byte templates, or JSON and Avro by hand | No part of a commit is over 15% of it. Its regular expressions, Avro headers and the schemas' JSON make 25% together, which is 0.08 core-seconds of a burst |
| storing an offer's mark beside the version | 70 ms for a table of several tablets, of a chain of five trips to the store. It needs a second call between shards |
| Zstandard that skips ahead | A quarter less time on small pages of text, for pages 46% larger |

Between bursts a node's packs and passes take 0.13 cores, of which Zstandard is half. So making all the rest free would save 0.2 of the cluster's 2.9.

In one node's third of `many-tables`, without TLS, a table costs about 170 µs for its pass, 140 for its commit, 45 for the cache, 170 on the loop and 270 for its four uploads.
A worker's place was held for about 14 ms, nearly all of it queueing for a core and then for the loop. So 21 places may limit a node to 1,500 passes a second. That was on shared cores, and is the next thing to look at on a node's own.

## Wrong guesses

I expected the three loops to halve a look-up, by removing mispredicted branches. With the other loops they took 10 to 14% off the pass, and the dictionary is still over a third of it.

My first hash used one constant for every word, so values with the same words in another order collided. That would have cost such a column its dictionary, though never a value. `DictionaryTest` found it.
