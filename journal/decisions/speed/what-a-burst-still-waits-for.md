# Large passes copy too, but merging ahead and putting work off were not adopted

## The problem

With [a cheaper pass](a-pass-makes-no-garbage.md) and the first changes to commits and connections, `dense --deployed` had a p99 of 1,312 ms on a quiet machine, against a target of 800.
Its twelve cores were full for about 0.9 s, so it was still short of cores. `scripts/burst-threads` gave this account, in µs for each checkpoint. Each column is a single run.

| threads | as it is | merging ahead |
| --- | --- | --- |
| workers: passes, their help with handshakes, and the packs that had been put off | 1,972 | 1,365 |
| handshakes | 838 | 775 |
| event loops | 758 | 626 |
| uploads | 571 | 468 |
| the collector | 712 | too little to list |
| the protocol loop | 379 | 277 |
| compilers | 282 | 361 |
| log requests | 198 | 162 |
| commits | 164 | 143 |
| **all** | **6,136** | **4,284** |
| p50; p99; the hot table, ms | 962; 1,312; 1,512 | 845; 1,168; 1,501 |
| the appends' p99, ms | 338 | 352 |
| steady cores | 2.43 | 2.68 |

No line is over a third, and the workers' has three jobs in it.

## Merging ahead without a version

The second column is `--set merge-size=2MiB --set merges-per-version=16`, so it needed no code. A burst then finds at most 2 MiB in any tablet.

It looks like 144 ms. But the first run met a marking of the heap and the second did not, which is 0.7 ms a checkpoint, or about 140 ms. Lines that merging ahead cannot touch, such as the handshakes and the event loops, fell by 8 to 17% too.
Allowing for both leaves 300 to 400 µs, or 60 to 80 ms.

For that the cluster uses 0.25 more cores all the time, a third of them for compacting the smaller files. By arithmetic it also makes about 40 more PUTs a second, or $0.70 an hour.
A table of several tablets cannot put off its versions, so the hot table alone would make five a second. And the extra cores are partly spent during the burst.

**So the defaults stay.** A cluster whose bursts matter more than its bill can lower `merge-size`.

## Putting off what can wait

Cores are idle while the last uploads and log writes are answered, so work that moved there would be free. I looked for some in the profile, and built nothing.

| work in a burst | why it stays |
| --- | --- |
| packs, maintenance, background passes, compressing pages | They are put off already |
| the optimizing compiler | It mostly runs after the burst, and [has less to do](compilers-in-a-burst.md) |
| the standby's reading of logs | About 0.2 cores, or 15 ms of the p99 by arithmetic. A node that dies in the burst would then be taken over later |
| appends | They would wait a second |
| handshakes and metadata | A checkpoint cannot end without them |

## Letting large passes copy

A pass of 4 MiB or more used to compress even in a burst. There are only a few, but they are the hot table's and the largest tables', and Zstandard was a quarter of all the passes' CPU.

I raised that limit to 20 MiB, and ran one node each way on crowded cores. Handshakes took 27% longer in the second run, so its figures are scaled down by that.

| | passes' CPU, ms | of which Zstandard | uploads' CPU | the hot table, as a share of the p99 |
| --- | --- | --- | --- | --- |
| large passes compress | 866 | 221 | 349 | 79% |
| they copy | 730 | 91 | 304 | 94% |

That is about 200 µs a checkpoint, or 40 ms. But the hot table's larger files take longer to upload, and it is the last to end already. Maintenance must also write those files again, where today it copies their row groups.
On that evidence I first kept the old limit, which is why history has the change, its revert, and the change again.

One run of `dense` each way on three nodes then gave a p99 of 2,562 ms with the old limit and 1,964 with the new, whose slowest checkpoint took 2,200. The workers took 2,372 and 1,433 µs a checkpoint.
The host withheld cores in both runs, more of them in the second, and both met a marking of the heap. So the size of the gain is not known, but both comparisons point the same way. **The limit is now 20 MiB.**
What maintenance later pays to compress those files was not measured.

## Where to look next

The uploads' threads were busiest a quarter to half a second after the workers, so files wait for the store client's windows as well as for cores. A node's 2,700 PUTs need several round trips at 512 or 768 in flight.
On a processor without AVX-512, a handshake should now cost more than a pass. And a marking of the heap that meets a burst costs it as much as any of the ideas above would gain.
