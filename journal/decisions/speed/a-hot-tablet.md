# One tablet at 600,000 rows a second

## The problem

One tablet took 305,000 rows a second with checkpoints under 2 s, and 505,000 with checkpoints of 12 s, while cores were idle. The aim is 600,000 under 2 s.

## Two limits

1. **A tablet makes one pass at a time,** and a pass took at most 64 MiB, in two pieces. Encoding a piece on one core, uploading it and committing took about a second, so 64 MiB a second was the most. The aim is 115 MB.
2. **The log was full.** It wrote 8 MiB at a time, four at once. The stand-in store gives a connection 80 MB a second, and its spread grows with the size. Each write waits for the slowest before it, and a checkpoint needs two.

## Measured

One node, as deployed, on six Zen 5 cores that it shared with the load and the store. 96 jobs write 600,000 rows a second for 24 s, with a checkpoint each second. Each row is one run, on a crowded machine.

| a pass; its pieces; at once | a full write; the largest; in flight | checkpoints, s | append p99 of a second, s |
| --- | --- | --- | --- |
| 64 MiB; 32; 4, as it was | 8 MiB; 16; 4, as it was | up to 12.5 | rising to 10 |
| 256; 16; 4 | the same | 1.1 to 3.3 | 0.3 to 1.5 |
| 256; 16; 8 | the same | 1.2 to 3.1 | 0.4 to 1.7 |
| 256; 8; 16 | 2; 4; 16 | 1.0 to 2.4 | 0.3 to 0.7 |
| 256; 8; 16 | 4; 8; 8 | 1.0 to 2.0, and up to 4.5 after one stall of the store | 0.3 to 0.5, then 1.8 to 3.1 |
| 256; 16; 8 | 4; 16; 8 | 0.8 to 1.8 | 0.2 to 0.6 |
| **256; up to 20; 8** | **4; 16; 8** | **0.8 to 1.7, and one of 2.1** | **0.2 to 0.5** |

The last row also encodes each piece on several cores, which came with other work. The node used 1.7 cores. In the fifth row the log worked its backlog off very slowly, so the largest write stays at 16 MiB.

`scripts/trouble hot-tablet`, once, on three nodes of 4 cores beside other runs, then stored 608,000 rows a second on 1.94 cores. Checkpoints had a p50 of 1.61 s and a p99 of 2.23, so **the aim of 2 s is missed at that rate.** At 400,000 the p99 was 1.69 s.

A pass holds only the pieces that it is working on, so a larger one needs little more memory. Pieces are of one size, and the 16 MiB at which a tablet is sealed still make one file.
No full write goes out behind one that has taken a second, so a bucket that is down gets no more connections than it did.

## Not built

Beginning the next pass while the last one commits would take about 0.4 s off a checkpoint. It needs a second stage for each tablet, and an order among their commits and failures. It was [built later](a-flat-profile.md#what-each-change-gained), and gained less.

## One node's highest rates

One run of each. Those on four cores were on another machine, beside other runs. **Both aims are missed there,** though my runs on fewer cores had suggested otherwise.

| rows in a batch | cores | rows a second | the slowest 5 s | aim on four cores |
| --- | --- | --- | --- | --- |
| 1 | 3 | 330,000 | 200,000 | |
| 1 | 4 | 324,000 | 218,000 | 400,000 |
| 1,000 | 2 | 806,000 | 582,000 | |
| 1,000 | 4 | 1,128,000 | 856,000 | 1,300,000 |

All four used nine tenths of their cores or more. With one row the loop takes 1.9 µs a batch, so it would be full at about 520,000. There 7% of the node reads each batch's count of rows again, once for the snapshot and once to weigh a pack.
