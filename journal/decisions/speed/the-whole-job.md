# The whole job: where its time goes, and the tables of several tablets

*A job opens a transaction, checkpoints, reads its new rows and commits. Why does that take twice as long as its checkpoint?*

**Neither target is met.** A lone checkpoint of four tablets is 6 to 16% quicker. A lone job was 13 to 17% quicker, but that change broke a promise and was withdrawn. The one full-size run since then shows no gain.

| `whole-job --deployed`, three nodes of 4 cores, single runs | before | after, while the host withheld 2 to 4 cores | target |
| --- | --- | --- | --- |
| until committed: p50; p99, ms | 2,245; 3,195 | 2,687; 3,523 | p99 1,500 |
| the hot table's job | 5,472 | 5,767 | |
| node CPU for a job, ms | 12 | 12.5 | |

The later run is of the first burst alone. It has the early version, the scan without a log write (since withdrawn) and the warm-up, and other work on passes and commits. `many-tables` was not worked on: its tables have one tablet, so it waits for cheaper passes and commits.

## Method

All else here ran on four cores of a crowded host, which held the nodes, the load and the blob service, with `--deployed`. So CPU is worth more than any wait.
The burst is `whole-job` with 300 tables, a burst every 15 s and about 2,500 rows for each job. Its CPU comes from async-profiler over three bursts, less the steady rate.
A lone job is one every 0.5 s on 12 tables. A lone hot checkpoint is one every 1.9 s on a table of four tablets that takes 50,000 rows a second.

## The account of a job

In µs of the nodes' CPU. A fifth of the jobs give up and start again, which adds a connection and a seal. The floors are estimates.

| threads | one node, before | two nodes, after | floor | what they do for a job |
| --- | --- | --- | --- | --- |
| JIT compilers | 2,280 | 1,770 | 0 | |
| sockets, and links between nodes | 1,420 | 2,020 | 400 | four calls, and a reply of about 600 kB, which a relay decrypts and encrypts again |
| passes | 1,420 | 1,240 | 500 | |
| the scan | 1,340 | 920 | 150 | a quarter finds the version, and most of the rest copies the file |
| the store's connections | 960 | 1,260 | 400 | four PUTs, and a share of the log's writes |
| the protocol loop | 800 | 670 | 200 | |
| handshakes | 730 | 920 | 450 | |
| commits | 530 | 390 | 50 | |
| checking rows, encoding the log, the collector | 710 | 470 | 100 | |
| **all** | **10,190** | **9,660** | **2,250** | |

The two columns differ in their nodes, so they do not measure a gain. They show that **opening and committing are cheap, and reading is not.**
A read costs the nodes about 2 ms, nearly all for its bytes. A burst's passes leave pages uncompressed, and the reply is copied five times and encrypted up to twice.
At 12 ms a job, 2,000 jobs need 2.6 s of the nine cores that appends leave. The target needs about 5 ms. The load generator, which plays all the jobs, used 8.6 cores in the full-size run, and may be part of that wait.

A lone job waits for the store instead. It makes five trips, one after another: a log write to open, the uploads, the version's log write, a log write before the scan, and the commit's. We took four for the floor, but the write before the scan proved necessary.

## What each change gained

| change | by itself |
| --- | --- |
| **A scan of a receipt needs no log write** (taken out again: see below) | A lone job's median, in three pairs of runs: 389 to 334 ms, 436 to 381, and 428 to 354. The checkpoint's own median moved by 3 to 11. Its p99 went from 676 to 590, 1,983 to 741, and 729 to 746 |
| **The version is stored beside the files,** and offers overlap | A lone hot checkpoint's median: 460 to 385 ms, with the slowest 794 to 584. Two more pairs, beside a compiler: 599 to 563 and 677 to 621, with the slowest 1,536 to 1,099 and 1,067 to 1,084 |
| **A head start for several tablets** | Ten bursts of 500 tables each way. The hot table's median was 942 ms before and 935 after, while the others' rose from 726 to 824. That is either a gain of 100 ms or noise, and one pair cannot say which |
| The warm-up plays whole jobs | Not timed alone. It had never opened a transaction or read a receipt |
| A reply's buffer no longer doubles for its last frame | Not timed alone. In the profiles, writing the frames fell from 190 µs to 80 |
| A client tries no call if its receipt's own files are too large for one | Not timed. It saves a round trip for the largest tables, which are the tail |
| `job()` opens and checkpoints side by side | Not timed. It saves one log write, and the bench uses transactions |

**The scan.** Rule R6 makes an owner write to its log before it answers a read, in case it has been deposed. But a receipt's rows never change, and a deposed owner reads the same ones.
So we let a write within the last second suffice, and the checkpoint has just made one. A stale owner could refuse wrongly, so any refusal was tried again with the proof.
We thought that the only price was that a just-deposed owner might serve a receipt of a table which its successor had dropped within that second.
That is a lease, and it broke the promise `LostClaimCommitsNothing`, so it was [taken out again](../testing/trying-the-promises.md#what-broke). Commit 37e9d319c has it. The figures above that are marked "after" or "later" still include its gain.

**The early version.** A tablet away from the home went through five trips: its upload, its merge's log write, its mark, the metadata, and the version's log write. The metadata now goes up beside the first three.
A background merge's offer also used to hold up the checkpoint's, and a busy home gathered nothing, so one checkpoint could wait for two versions.

## What lost, or was not built

- **Copying a large new file from the node's memory,** in place of a link to the store. For reads of 2 to 4 MB, a lone job's median fell from 420 to 373 ms, and its slowest rose from 864 to 1,012.
  By estimate it costs a full burst 0.6 core-seconds, which takes back that gain. It is in 37e9d319c, and 9986d2ce9 removes it.
- **Opening a transaction without waiting for its log write.** It would save a trip, but an opening that has returned promises that earlier copies are fenced.
- **The mark beside the version's log write.** It would leave a moment in which a published merge has no mark, and a log that lost its end would then go unnoticed.

## What is left

[A later entry](a-flat-profile.md) has what was done about these.

A trace of the hot table in six bursts gave 600 to 1,270 ms from its seal to its version. In five of them, one tablet had a background pass under way when the seal came.
The checkpoint's own pass then began only once that was logged, 180 to 550 ms later. Encoding it meanwhile would save 50 to 180 ms. The trace's period happened to favour that meeting.

A lone job on the hot table, with 1.5 million new rows, took 1.9 and 2.5 s. In the shorter one about 0.4 s was the checkpoint, 0.7 s reading, and 0.5 s the commit.
A commit of parts makes five trips: the last batch's upload and log write, a read of the parts' lists, the metadata, and a log write. Keeping the lists in memory would save one.

Next for the burst would be a scan's reply that goes from the pass's pooled pages to the socket with no copy, and a job that reads from the owner and not through a relay.
