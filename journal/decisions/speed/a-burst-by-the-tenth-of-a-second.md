# A burst's cores are full from its first millisecond, and the compiler comes after it

*Is there idle time in a burst, or a compiler to silence, and what would it take to reach 0.8 s?*

**No, and no target of the burst is met.** The search found one fault, [a link that was falsely called full](#a-delayed-acknowledgement-passed-for-a-full-link). Every other lead was worth 10 to 35 ms, most of them at a price.

## Method

`a-burst-by-the-tenth-of-a-second.patch` marks each step of each checkpoint and each request to the store, and samples the threads every 40 ms. It applies to 4b7680c10. `./trace.py dense` runs it, and `tail.py` is the model below.
The timeline is one run of `dense --deployed` on a quiet 32-core machine, before the fix. Its p99 was 1,216 ms. Runs called *local* had one node, the load and the blob service on four crowded cores, so their counts mean more than their times.

## The timeline

| ms from the first ClientHello | half | 90% | 99% |
| --- | --- | --- | --- |
| ClientHello arrives | 85 | 126 | 153 |
| handshake answered | 203 | 372 | 423 |
| seal arrives | 253 | 392 | 457 |
| file made | 647 | 836 | 952 |
| four objects stored | 828 | 991 | 1,102 |
| version logged | 936 | 1,116 | 1,198 |

| cores of 12, from ms | 0 | 100 | 200 | 300 | 400 | 500 | 600 | 700 | 800 | 900 | 1,000 | 1,100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all threads | 11.3 | 11.9 | 12.1 | 11.9 | 11.7 | 11.9 | 11.9 | 11.5 | 11.6 | 10.7 | 9.0 | 8.3 |
| handshake threads | 5.5 | 3.6 | 3.9 | 3.1 | 0.6 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| workers, which also answer handshakes | 1.2 | 3.4 | 3.2 | 3.1 | 3.8 | 4.9 | 4.6 | 3.4 | 3.4 | 1.1 | 0 | 1.1 |
| socket loops | 2.2 | 2.7 | 2.2 | 2.3 | 2.3 | 1.3 | 1.5 | 1.4 | 1.7 | 2.0 | 2.2 | 1.6 |
| uploads | 0.2 | 0.3 | 0.4 | 0.6 | 1.7 | 2.4 | 2.3 | 2.5 | 2.6 | 2.4 | 0.6 | 0.2 |
| the optimizing compiler | 0.1 | 0.2 | 0.2 | 0.3 | 0.6 | 0.3 | 0.4 | 0.3 | 0.9 | 3.2 | 4.4 | 4.0 |

- **There is no idle time to win.** The p99 is 0.95 s of full cores and 0.25 s of the store.
- **The first 0.4 s go on greeting jobs.** About 80 passes had ended by then.
- **The nodes ended within 21 ms of each other,** so in this run there was nothing to even out.
- No request was throttled, and nine uploads in ten waited under 45 ms for their turn. But they took 64 ms at the median and 189 at the 90th percentile, where the store's delays give 40 and 83. We did not find whether the nodes or the blob service added that.

## A delayed acknowledgement passed for a full link

Passes [leave their pages raw](the-copying-pass.md) while cores are scarce, unless the link to the store is full. In the run above only 77% did, and in one local burst 50%, on loopback.

`SendBacklog` counts an upload as backed up if its socket has 32 KiB unacknowledged after 20 ms. I logged each such look in three local bursts. **All 364 had one segment outstanding, and nothing unsent.**
Linux puts off acknowledging a lone segment for 40 ms, in the hope of sending that with the answer, and on loopback a segment has up to 64 kB. So the quicker a node uploaded, the sooner it went back to compressing.

A lone segment no longer counts. That costs one more system call, and only for a socket that looks backed up. Counting only unsent bytes would have been simpler, but would miss a queue that lies beyond this machine.

| local, five bursts of 250, alternately | before | after |
| --- | --- | --- |
| passes that left pages raw, of 1,250 | 1,154; 1,237 | 1,248; 1,242 |
| workers, µs a checkpoint | 1,335; 1,305 | 1,217; 1,201 |

A local node uploads too slowly to meet the fault often.

At full size, one build ran with and without the fix, alternately, on a quiet machine.

| `dense --deployed` | before | after |
| --- | --- | --- |
| passes that left pages raw | 92%; 76%; 78% | 99% each time |
| checkpoint p99, ms | 1,372; 1,300; 1,231 | 1,177; 1,172; 1,247 |
| checkpoint p50 | 1,019; 968; 889 | 829; 890; 1,001 |
| CPU for a checkpoint, ms | 5.4; 5.5; 4.8 | 4.6; 4.9; 5.5 |

The false signal is gone, but **the size of the gain is not known.** The mean p99 fell by 100 ms, where arithmetic gives about 30. One pair of three went the other way, and earlier runs without the fix took 1,164 to 1,226.

**Only links with packets of over 32 KiB had the fault.** That is the bench, and a store on the same machine. A cloud's packets have 9 kB at most, so its users gain nothing, and the bench now shows what they already had.

## The compiler

Its 410 to 930 µs a checkpoint had looked like a seventh of the burst. But it took 0.33 core-seconds while passes waited, or about 30 ms of the p99, and the rest on cores that had fallen idle. "CPU for a checkpoint" counts both.

It compiles 80 to 180 small methods on each node. Most are reaching their 512th call, since the warm-up runs them seldom or never: the real store's client, the RSA signer, packs in the cache. It throws away 30 to 40 more.
The warm-up had played over 1,850 of its 2,100 checkpoints, so its limit of 10 s is not the cause on a quiet machine. On crowded cores it played 520 to 1,350, and in one run with 520 the compiler took over twice as long.

JDK 25 optimizes from the profile of the *training run*, which has no transactions. So a whole job throws away the append path's own code, at `AppendStore.submit`, `TabletRecords.append` and `FlatWriter`. I added whole jobs to that run. These are single local runs.

| training | takes, s | methods thrown away: checkpoints; whole jobs | the quick compiler in the whole jobs, ms of 7,000 |
| --- | --- | --- | --- |
| **as it is** | 83 | 40; 65 | 230 |
| with 100 whole jobs a second | 130, on a busier host | 28; 36 | 175 |
| and the strict store's delays | 157 | 31; 36 | 145 |

That is about 1% of a whole job's CPU, no wait fell, and every build would take longer. So it was taken out again. Commit 563109fff has it.

## The store's tail

A model has passes end evenly from 280 to 800 ms, on twelve logs, with the blob service's delays and idle cores. It lets a log write's hedge win, which [it mostly cannot](../store/hedging-and-throttling.md#hedging). These are means of 40 bursts.

| policy | p99, ms | hedged uploads, of 8,000 |
| --- | --- | --- |
| **as it is** | 1,017 | 180 |
| hedge uploads after 60 ms | 1,000 | 2,000 |
| send every upload twice | 966 | 8,000 |
| hedge log writes after 40 ms | 1,000 | 180 |
| a log write every 30 ms, beside those under way | 1,004 | 180 |
| the same every 15 ms | 1,018 | 180 |
| hedge both after 60 ms, and write every 30 | 981 | 2,000 |

A quarter more PUTs buy 17 to 36 ms, before their own CPU is counted. More log writes in flight gain little, since each waits for the slowest before it. Nothing was built.

## Smaller things, none built

| idea | ms of the p99, by arithmetic |
| --- | --- |
| put off packs and the standby's reading from the first handshakes, and not from the 22nd seal | 10 to 20 |
| let a burst pass a background merge of 16 MiB, which now starts ahead of it | under 10 on average |
| no stack trace from Netty when a job hangs up without TLS's farewell (29 µs) | 3 |
| no rounds for the last commits and uploads | under 10 |

A checkpoint's garbage is flat too: about 250 kB, with a third in the pass.

## How far each line is from its floor

In µs for each checkpoint, from the timeline's first second. The floors are from [the last account](a-flat-profile.md#the-account).

| line | measured | floor |
| --- | --- | --- |
| handshakes, with an estimated 350 on the workers | 1,200 | 450 |
| passes, and the packs that had begun | 1,250 | 50 |
| uploads and log requests, above their steady rate | 800 | 250 |
| socket loops, likewise | 560 | 100 |
| the loop, likewise | 300 | |
| commits | 190 | 2 |
| compilers until the passes end, and the collector | 300 | 0 |
| **all** | **4,600** | **about 1,100** |

## What would reach 0.8 s

The store's tail leaves the cores 0.55 s. Appends keep about 1.5 of the twelve, so a checkpoint may cost 2.9 ms. Each millisecond saved is worth 0.19 s.

| step | gain | what stands in its way |
| --- | --- | --- |
| [the merge before a scheduled checkpoint](merging-before-a-checkpoint.md) | 0.5 ms, measured locally | Nothing. It is built, but a benchmark's first burst cannot show it |
| a handshake without a signature, from a key that is derived from the job's token | 0.45 ms | Netty has no external keys for TLS 1.3, and Python has them only from 3.13. An EC certificate saves most of it today |
| metadata from byte templates, and one hand-off for the four PUTs | 0.3 ms, estimated | A second writer of Iceberg's formats |
| log the version beside its uploads | 0.1 s, measured in a prototype | A successor would have to fence late uploads |
| seal from the ClientHello, and shake hands while the store answers | 0.2 to 0.3 s, measured in a prototype | A request in front of TLS, and no gain for a job that opens a transaction first |

The first three end near 0.95 s, so 0.8 s on twelve cores also needs one of the last two, and both were refused for their risks. Without any of them, arithmetic gives 0.8 s on twenty cores.

## What is left

- **`quiet-burst`** takes 1.0 s with no appends at all. It was not traced at full size.
- **`whole-job`** was traced once, with a p99 of 2,342 ms, and the load's own cores were full. The nodes' were full for 1.8 s. From 1.2 s the socket loops, which carry the rows read, were the largest line, at 3.3 to 3.9 cores. So the next step is still a read that passes no relay.
- **`many-tables`** and the hot table's whole job were not worked on.
