# A cheaper request, and why files waited

*What does a checkpoint's storing cost, and what sets the time from its file to its receipt?*

## The problem

A checkpoint's four PUTs took 860 µs to send and 250 to queue and hedge, against a floor of about 250. In prototypes that made files sooner, the files then waited about 300 ms to be stored.

## Method

`CommitLoad` runs the real client against `tidewater blob` over TLS, on `s3-strict` with eight buckets. Each of its bursts is 667 checkpoints of a 200 kB file and three small ones.
The client had two cores of a crowded machine, and the store two others. A figure is the median CPU of the store's threads over a run's last nine bursts, in µs a checkpoint.
The same code varied by a fifth from run to run, so a single pair shows only a large gain.

## Each change

| change | checkpoints a second | upload loops | the log's loop, which also queues and hedges |
| --- | --- | --- | --- |
| as it was | 500 | 745; 721 | 164; 142 |
| one buffer for a request | 500 | 650 | 144 |
| the same | 800 | 606 | 121 |
| and one upload loop for four cores, not two | 800 | 467 | 110 |
| and rounds of 2 ms | 800 | 381 | 84 |
| or rounds of 5 ms | 800 | 387 | 76 |
| as it was, run by turns with the next line | 800 | 532; 611 | 115; 125 |
| **as it is: one buffer, two loops, rounds of 2 ms** | 800 | **418; 340** | **85; 78** |

- **One buffer.** A request's head is written as text, in front of its body's first slice. TLS encrypts the slice into one buffer, and one system call sends it.
  Netty's encoder, a coalescing copy and a write for each 64 kB are gone. Answers still go through Netty's decoder, since a parser of our own would save only about 25 µs.
- **Rounds** (`BulkLoop`). While 48 or more requests are under way, a loop looks at its sockets and its tasks every 2 ms, and hands all its answers on together.
  Waking, and the cold caches after it, cost more than a small request does. The median wait rose by 2 to 3 ms, and by 8 with rounds of 5 ms. A lone request never waits.
- **No XML for a 404** (`PlainError`). Every log write comes with a look for an object that is not there, and a new XML parser for each answer cost about 115 µs.
  With the buffer, a log write of 30 kB and its two reads went from 873 and 824 µs to 647. With 400 kB the bytes dominate, and no gain shows above the noise.
- **A version's uploads start on the thread that built it,** which saves a turn on the protocol's loop. It was not timed alone.
- **The protocol's loop takes no lock** (`TaskLoop`). A task that sets and cancels a timer and queues another took 3.5 to 3.6 µs, and now takes 2.3 to 2.4. The sender's 4 µs, which is mostly waking, fell by about a tenth.
  The main reason was that a worker of low priority could lose its core while it held the JDK executor's lock. That was reasoned, and never seen in a trace.

## One loop or two

One loop is the cheapest, and I landed it, in commit 21976e4d6. Only then did I read that [an earlier release](../speed/a-one-second-burst.md) had tried the same, and had fallen behind.
`dense` on a quiet machine showed it again. Each node's lone loop levelled off at 0.55 of a core, which is a thread's share of busy cores, and had done under two thirds of its work when the passes had done nine tenths of theirs.
So there are two again. A benchmark with cores to spare cannot show this.

A whole node then tried four settings by turns, on a quiet machine. It took 667 checkpoints every 5 s, with five bursts for each setting, and each loop kept 768 connections ready.

| upload loops | round | p99 of each burst, ms | its median |
| --- | --- | --- | --- |
| two | none | 1,220; 989; 938; 1,059; 1,100 | 1,059 |
| **two** | **2 ms** | 1,008; 817; 903; 989; 1,019 | **989** |
| one | 2 ms | 1,116; 1,031; 1,043; 991; 1,016 | 1,031 |
| two | 5 ms | 911; 977; 811; 1,088; 985 | 977 |

The ranges overlap. Rounds of 2 ms beat none in each of the five pairs, though the first pair also differs in how warm the node was. One loop's median wait was about 80 ms longer than that of two.
Rounds of 5 ms showed no further gain.

In `dense --deployed` on a quiet machine, still with one loop, the upload loops took 571 and 468 µs a checkpoint, and the log's loop 198 and 162. That is about three times the floor.

## Why files waited

This ran in virtual time: the real `RetryingStore` on three nodes, and eight buckets that each take 3,500 writes a second and save up 100 ms of that. Each cell is the p99 of the end of a checkpoint's four uploads, in ms, as the mean of six seeds.
"Busy" adds 40 ms to each request, as threads that wait for cores do.

| most in flight on a node | 2,000 at once | over 300 ms | over 600 ms | 7,000 over 900 ms |
| --- | --- | --- | --- | --- |
| 512 | 335 | 415 | 695 | 1,034 |
| 768 | 334 | 415 | 695 | 1,038 |
| 512, busy | 563 | 585 | 740 | 1,663 |
| **768, busy** | **449** | **473** | **740** | **1,178** |
| 1,024, busy | 397 | 465 | 740 | 1,093 |

So there were two causes. Files that come all at once wait for the buckets' own rate, and 335 ms is the floor then. And on busy cores each request holds its place for longer, so that the limit of 512 bound before the buckets did.
The limit is now 768, which is as many connections as a node keeps ready. Each one beyond that would cost a handshake in the middle of the burst, which this model leaves out.

## What did not help

| idea | result |
| --- | --- |
| Hedge uploads at the 90th percentile, not the 98th | 7 to 13 ms sooner for 2 to 8% more PUTs, and 38 ms later when the buckets are at their limit |
| Hedge them at the median | 5 to 30 ms sooner for up to 48% more PUTs, and 150 ms later at the limit |
| One request object for a commit's PUTs | Not built. They already return to the protocol's loop as one, and with rounds they share each waking. Handing them over took about 7 µs. Each must still queue, retry and hedge by itself |
| Fixed bytes for warming connections | Their head is now made once, but I had expected more. Keeping 768 connections warm takes under a hundredth of a core |
| A second log write beside the first, for commits | Not built. A write counts only after a check that starts once its predecessor is stored, so by my estimate it would gain under 10 ms |

I had taken the tail to be hedging's. But an upload that has run for the median time is about as near its end as a fresh one is to its median, so a second copy rarely wins, except against a real stall.
The p99 of a burst is its last files' time plus a little over the *mean* of what follows: about 75 ms for four uploads, and 90 to 110 for one and a half log writes.
Only logging the commit beside its uploads would cut that, by about 100 ms, and a takeover would then have to fence uploads.
