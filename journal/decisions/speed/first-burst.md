Superseded in part by [a node earns its load](../control/a-node-earns-its-load.md): a restarted node warms up before it joins, on two scratch nodes.

# The first burst

*Why is a first burst slow, and what still keeps it over 1 s?*

## The problem

With TLS, partitions and a strict store, `dense` had a p99 of 1.9 to 3.3 s against an aim of 1.0. A node's first burst cost about twice
what its tenth did, and in most runs one node finished long after the others. Real bursts are minutes apart, so the first one counts.

## How it was measured

Each step of each checkpoint was timed in a throwaway build, and each thread's CPU was read from `schedstat`. The load is `third --deployed`,
with one burst at 35 s. The *quiet* figures are single runs, four side by side on a 32-core machine, with 4 cores for each node. The *VM* figures are
14 runs of each variant, in rotation on seven 8-core VMs that also ran the load and the store. Those are noisy: one variant's p99 ranges over a factor
of two or more. They had `-XX:+AlwaysPreTouch`, and I did not check that their ahead-of-time cache had survived the copying. Times are in ms.

| VM variant | p99, median | p99, mean | seal p50, median | hot table, median |
| --- | --- | --- | --- | --- |
| **all three changes** | 1,989 | 2,053 | 428 | 1,596 |
| without the warm-up | 2,104 | 2,189 | | |
| handshakes on half the cores | 1,946 | 2,359 | 580 | |
| without the head start | 1,852 | 2,061 | | 2,070 |

## What each change gained

**Touching the heap.** The late node was in a collection: in one run of `dense` the collector's threads took 1.9 core-seconds of the burst.
The collector's log showed that long pauses were mostly system time, which is page faults on heap that nothing had touched. On the VMs, in a node's first 80 s:

| | young pauses |
| --- | --- |
| as it was, six runs | the longest of each run 157 to 235, and about half of all over 100 |
| `-XX:+AlwaysPreTouch`, two runs | the longest 56 and 69 |
| `-XX:MaxTenuringThreshold` of 0 or 1, three runs | the longest 205 to 305 |
| `-XX:MaxGCPauseMillis=50` | 104 at most among its last twelve, but constant collecting, and a p99 of 4,411 |

The flag delays a start by seconds, just when a restarted node is wanted. So `HeapPages` asks the kernel for the pages while the node serves. In `full`, with that and a
smaller young generation, which were not timed apart, one of 797 pauses was over 85 ms. The price is that the initial heap is resident from the start.

**A head start for large passes.** In arrival order the hot table waited 700 ms for a worker, and only then began the longest chain of steps.
A pass is now due sooner by what its bytes will take, up to 750 ms. The hot table gained 470 ms. The others may lose about 100, which is within the noise.

**Handshakes on every core.** All of a burst's first messages arrive within 200 ms, and two threads took until 650 to answer them. Four take 400 to 500.
Seals come 150 ms sooner. The p99 gains in the mean and not in the median, since the same CPU is spent either way.

**A warm-up.** A compiler log showed the first seal loading its classes on an event loop, and throwing away compiled methods that every append uses.
A node now plays five bursts of 100 tables on a scratch node in memory. On the quiet machine the p99 went from 1,670 to 1,562, and the quick
compiler's time in the burst from 240 to too little to list. On the VMs it gained 6%, and won on five of seven. **That is thin evidence for 160 lines,**
and it is the first thing to take out if a longer comparison disagrees. Thirty bursts were no better than three (1,450 and 1,414, the latter with a touched heap).

## What did not help

| option | result |
| --- | --- |
| `-XX:+SkipTier2IfPossible`, with or without lower thresholds | no gain in three runs on VMs, and more CPU before the burst |
| only the quick compiler | 2,484, against 2,042 on the same VM |
| only the optimizing compiler | 4,579 |
| `SCHED_IDLE` for the optimizing compiler | 1,249 and 1,305, against 1,414 and 1,450. Left out: on a crowded machine such a thread could hold a safepoint for seconds, and I had no time to test that |
| 1,000 workers, at the priority of appends | passes start at once and the uploads queue instead: 1,235 against 1,249, with twice the appends' wait |

I expected the optimizing compiler to be the main thief, since it shows 1.2 to 1.8 core-seconds around a burst. It shows nearly as much after a warm-up,
and at idle priority, so it mostly uses the burst's quiet end.

## What is left

`full --deployed`, once, at these changes: p50 1,206, p99 2,053, the hot table 2,185. The disk had 80 GB free, so each cache was held to 8 GiB. The blob service held 35 GB.
In `dense` the p99 is 1,784, 1,922 and 1,993. CPU of all three nodes in the 2 s of `full`'s burst, in ms:

| | event loops | passes | uploads | handshakes | compiler | protocol | log and reads | metadata |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| in the burst | 3,819 | 3,624 | 2,707 | 2,683 | 2,529 | 1,373 | 1,054 | 799 |
| in any other 2 s | 2,267 | 1,103 | 303 | 0 | 48 | 783 | 640 | 9 |

The last pass starts at 1.2 to 1.5 s, with the cores full until then, and the blob service's six cores were full for 0.9 s. **So 1.0 s is missed by half.** It needs about 9 core-seconds where
there are 18 without the compiler. The next cuts, none of them built:

- A handshake is 1.3 ms, three fifths of it RSA. `openssl speed` signed in 0.35 ms on a like machine, half of what BoringSSL takes. An EC key would avoid it.
- About half of a pass's time is encoding the rows that are not packed yet.
- Appends and the heirs' reading take a quarter of the cores throughout.
- The hot table still makes up to five versions in a row.

`full` does not fit on six VMs: their network fell behind at once, and then the store's disk filled.
