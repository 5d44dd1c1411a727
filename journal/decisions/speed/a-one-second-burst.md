This entry describes commit 6928d7d3, which was never released. Its code and figures are of that commit, and not of the main line. [A later entry](../speed/porting-the-store-and-handshake-work.md) says which parts were ported.

# Towards a one-second burst

## The problem

`dense --deployed` had a checkpoint p99 of 1.7 to 2.0 s, against an aim of 1.0. [The first burst](first-burst.md) had shown that the nodes' CPU sets it.

## The floor

A checkpoint that waits for no core makes four PUTs side by side, waits for the log write under way, and makes one more. On `s3-strict` that is about 165 ms at the median and 330 at the p99.
In traces the p99 comes 190 to 250 ms after the last file is made, unless uploads queue. So the cores must be done by about 750 ms.

## Where it stands

`dense --deployed`, cut to a burst at 40 s, alternating on a quiet 32-core Zen 3 machine. It lacks the instructions that make [the cheaper signature](../server/cheaper-handshakes.md) cheaper.
The later build also has that day's work on rows, appends and the store's client, and a bench that gives the blob service 8 cores for 6. Every run passed its checks, of a fiftieth of the tables. Times are in ms.

| | p50 | p99 | the hot table | append p99 in the burst |
| --- | --- | --- | --- | --- |
| 81eacd9e | 1,533; 1,116; 1,095 | 1,869; 1,650; 1,668 | 1,835; 1,393; 1,593 | 705; 385; 391 |
| 6e9649c4 | 1,099; 1,052; 1,017 | 1,511; 1,474; 1,809 | 1,116; 1,278; 1,215 | 363; 418; 348 |

**The aim is missed.** One more run of nearly that build gave 1,264. Single runs on such a machine:

| | p99 | aim | what held it |
| --- | --- | --- | --- |
| without TLS | 1,027 | | so TLS costs about 1.5 times, against an aim of 1.15. Handshakes alone are 2.2 to 2.8 core-seconds |
| `many-tables` | 2,320, with a p50 of 1,696 | 2,200; 1,300 | the nodes' cores, at 12 ms a job |
| one bucket | 2,744 | 2,700 | the bucket, once the handshakes let uploads begin |
| `burst-then-read`, until read | 4,014 | 2,000 | the nodes' cores, at 15 ms a job, and the load's, which were full for 3.2 s |

On Zen 5 VMs, one node with a third of the load had a median p99 of 1,214 over twelve runs, from 896 to 1,920. `full` was not run.

## What each change gained

The VM figures are `third --deployed` on six 8-core VMs, each running every variant in rotation. The load and the store shared the four cores that the node did not have. One variant's runs differ by up to
a factor of two, so a gap under about 100 ms shows nothing. CPU by thread was read from `schedstat` ten times a second, and is far steadier.

**The optimizing compiler runs only on idle cores, once the node is warm.** At nice 10 it took a tenth of the CPU while passes were queued. A compiler log showed five deoptimizations and one class loaded in
a burst, so nothing was being thrown away. It was compiling methods that run once for each checkpoint, whose results came too late.

| the compiler's CPU, in ms | nice 10 | nice 19 | **`SCHED_IDLE`** |
| --- | --- | --- | --- |
| on VMs, from 200 to 800 ms | 310 to 410 | 200 to 480 | about 160 |
| three nodes, the first 1.2 s | 1,490 | | 335 |
| on VMs, the last file made, median of twelve | 830 | | 752 |
| on VMs, p99, median of twelve | 1,287 | | 1,214 |

I expected nice 19 to do, since it weighs a seventh as much. It gained nothing (commit 5458507d). My reading is that the kernel counts such a core as busy, and wakes other threads elsewhere.
A cold node keeps nice 10, because it needs the compiler to get up to speed and cannot raise it again. The fear with `SCHED_IDLE` was a starved thread that holds up a safepoint. The longest wait for one
was 28 ms in 36 runs with it, and 22 ms in twelve without. It was not tried beside other programs that keep the node's own cores full.

**The warm-up stays, and now takes the real path:** each job connects, checkpoints and reads. Without it the median p99 was 1,451 in seven runs, against 1,309 in 35 with it, and the quick compiler took 222 to 284 ms of a burst
against about 100. In a burst that is read, the quick compiler went from 363 ms to 178, and the interpreter's samples from 153 to 52. Thirty practice bursts halved the quick compiler's time again, gained nothing in the p99 (1,336), and kept
half a core busy for much longer.

**Two upload loops for four cores.** With one, a file waited 184 ms to be stored at the median and 317 at p90. With two it was 61 and 122, and the p99 1,264 against 1,573. That is one pair, but five of six other runs with one loop had a p90 over 200.

**Heirs stop following logs in a burst,** for one failure timeout at most. The reading that moves out of the burst is about 300 ms of CPU over three nodes, or 2%. It was not timed, nor was its cost to a takeover late in a burst. The simulator's `BurstTest` checks the pause and its bound.

**Scans have a thread for each core, below passes.** Sixteen at the passes' priority outweighed them four to one. This has no clean pair of runs: the load generator was the limit in each.

**[Sealing from the home](../table/sealing-from-the-home.md)** is what moved the hot table.

**The bench deals the nodes their cores first.** On a machine of 8 cores the blob service took all eight and the load was left unpinned, so both ran on the node's four. Earlier figures from such machines include that.

## What did not help

| option | median p99 of twelve, against 1,214 |
| --- | --- |
| the JVM's own trap limits, which give the compiler its intrinsics back | 1,300. Takeovers, the other reason for the flags, were not tried |
| `-XX:MaxTenuringThreshold=1` | 1,276, with pauses as long as before |

Hedging log writes sooner was only worked out on paper. The first attempt is usually stored by then, so the hedge is refused and has to read.

## What is left

CPU of three nodes in the first second of the 1,264 ms run, in ms. The cores were full throughout, and about 2,400 of it is the steady load.

| passes | handshakes | event loops | uploads | protocol | metadata | log and heirs | compilers | collector | relaying |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3,390 | 2,140 | 1,810 | 1,260 | 680 | 510 | 660 | 595 | 220 | 140 |

- In the slower runs the p99 is 400 to 800 ms behind the median, and cores fall idle before the last pass starts. So one node finishes late: see below.
- Most nodes collect once in a burst, for 30 to 140 ms. Reading a table allocates about eight times its rows.
- A small tablet of a hot table gets little head start, and can then be the burst's last.

## Why one node finishes late

We guessed that placement gave one node too many of a burst's tables. **It does not.** `dense` is under half of capacity, where only the hash space is evened out.

These are traces of `dense` and `dense-kill`, deployed, at half size: three nodes of 2 cores, and 1,000 checkpoints at 35 s. The host was busy. The same steady load took 2.1 to 4.2 cores, and in one burst up to a
quarter of a node's time was stolen. So the counts and the order of events hold, but the times do not compare between runs. Nothing was changed as a result. Times are in ms.

| run | each node's checkpoints | each node's p99, from the first seal | what the last node did |
| --- | --- | --- | --- |
| `dense` | 323; 357; 318 | 1,383; 1,640; 2,025 | collected for 194 ms |
| `dense`, heirs not pausing | 351; 327; 319 | 1,918; 2,254; 2,392 | not found |
| `dense` | 332; 332; 335 | 2,160; 2,621; 2,695 | compiled, and collected for 115 ms |
| `dense-kill` | 507; 486 | 2,868; 6,963 | finished no pass for 2 s, as in the run that packed. Packs were not traced |
| `dense-kill` | 498; 494 | 2,317; 3,440 | compiled, and had the hot table's large passes |
| `dense-kill` | 487; 510 | 2,932; 5,832 | **packed** |
| `dense-kill` | 479; 505 | 2,253; 2,317 | neither node packed, and both compiled little |
| `dense-kill`, compiler moved | 481; 494 | 2,691; 2,802 | |
| `dense-kill`, compiler moved | 484; 509 | 3,302; 4,164 | was packing when the burst came, and collected for 234 ms |

In `dense` the last node twice had the fewest checkpoints. Within one node the p99 was already 330 to 1,200 behind the median, because its passes queue for the cores. Log writes did not stall: the slowest in any burst took 371.

**A takeover can make packs urgent in the middle of a burst.** This is the largest cause, and the first to mend. Past half of `row-memory` every shard packs at once, and its packs are due now and no longer wait out a burst.
Two inherited shards took a survivor from 322 to 550 MiB, of 983. In the next 2.6 s packs held its two worker threads for 4.4 s, and for 0.9 s no pass finished. A namespace goes behind all that is due after each turn of 50 ms,
and one pack takes up to 390, so the packs win nearly every time. Three survivors in other runs came within 15 MiB of that mark. At full size both the load and the memory are about twice these.
Appends are refused only when the memory is full, a greedy tablet's excepted, so packs could go on waiting until perhaps seven eighths. That was not tried, and needs a check beside a backfill.

**The compiler can still take a quarter of a node.** Under `SCHED_IDLE` it had 110 to 165 ms of every 600, for 1.8 s, on a survivor with passes queued and no idle time. That node's passes had 70 to 100.
My reading is that a core which runs the compiler does not pull waiting threads from its neighbour, as an idle one would. Two runs moved the compiler to other cores, and show no clear gain. Four cores may behave differently.

**A pack that has begun is not interrupted.** It is meant to take 50 ms, and took up to 500 in a burst, on the threads that passes need. A burst is also recognised only once its seals queue, so packs still begin during its handshakes.

Whether the heirs' pause helps a burst is still unmeasured: the one run without it was lost in the host's noise. `dense-kill` kills 0.2 s into its burst, so the pause can have put an heir no further behind than that.

## The figures in the manual

`full` and `full-kill` ran on `9b6b86a3`, and the rest on `51a993dc`, on a quiet machine without AVX-512. In turn with 0.1.0, `dense` had a p99 of 1,504, 1,745 and 1,534 ms
against 28,738, 21,021 and 21,398, and took 2.69, 2.65 and 2.79 cores against 5.15, 3.95 and 4.53. That is 1.7 times fewer, where the aim was 2.2.
`dense-kill` gave 2,765, 2,759 and 2,869. So the cheaper checkpoint gained it little: it had been 2,690 and 3,096, though with a kill that came 0.4 s later.
