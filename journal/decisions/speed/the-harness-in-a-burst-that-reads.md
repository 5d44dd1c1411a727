# The harness took two seconds of a burst that reads

## The problem

`burst-then-read` had a p99 of 4.0 s until read, where its checkpoints alone take 1.6, and the report said that the load's cores were full. `whole-job` took 5.1 s, with the same remark.
I profiled the load, the blob service and a node together, with a third of the workload on six crowded cores. Figures are the load's extra core-ms for 667 jobs.

| decoding | making rows again, to compare | sockets and TLS | collector | compilers | the file of receipts |
| --- | --- | --- | --- | --- | --- |
| 750 | 860 | 1,020 | 880 | 1,450 | 90 |

## What was tried, in order

| change | p99 until read there, ms | what moved |
| --- | --- | --- |
| none | 2,933 | |
| keep a checksum of each batch and not its rows, compare after the burst, write receipts outside the recorder's lock, rehearse reads at their real share | 4,162; 4,260 | **Worse.** The collector took 1,135 and 1,477 |
| and a young generation of fixed size, in a heap that grows only when full | 2,212 | The collector took 484. Work began at most 126 ms late, where it had been 450 to 870 |

The collector's log explained the second row. A pause in a burst costs what is in flight, however small the young generation is. To meet its goal of 20 ms, G1 shrank that generation to 140 MB, and so paused ten times a second.
It then grew the heap to spend less time in pauses, and touched the new pages inside them: 602, 702 and 458 ms, in which all of that process's clients stood still. I had expected the rows that were held to be the cause, and did not time the last change without the others.

A timed read now counts every row of a batch that differs, and cannot name the value. The final read still compares at once, and does.

**The blob service may use the load's cores.** A burst's uploads cost it about 2.5 core-seconds on a Zen 5, so its six cores were full for a third of a burst on a slower processor, while the load's fourteen waited.
Its delays, limits and faults are unchanged. The report now calls it full when both together fill their cores.

**A hedged request that loses keeps its connection** if a short answer comes within 250 ms. A node with twelve shards had opened about ten connections a second for that reason, and some of a burst's log writes waited for one. This was not timed alone.

## Measured

Three nodes as deployed, alternately, with `--check 0/50`, on a 32-core Zen 3. The later build also has somewhat cheaper passes. Times are p99s in ms.

| | before | after |
| --- | --- | --- |
| `burst-then-read`, until read | 3,981; 2,441, both limited by the load | 2,146; 2,163 |
| its appends | 1,196; 384 | 360; 375 |
| `dense` | 1,602 (limited by the blob service); 1,828; 1,875 | 1,884; 1,458; 1,517 |

**None of the first row's gain is the product's,** and `dense` shows none beyond its spread. No run was limited by the harness afterwards.

## What is left in a node

On the Zen 5, a new job's handshake costs 0.41 ms, of which RSA is 0.25. Its socket costs 0.25, and its four uploads 0.39, half in the kernel. No part over 2% of a burst could go.
A tenth of the samples in Java code were in code that the optimizing compiler had not reached.

With 150 checkpoints at once and idle cores, the p50 was 264 ms and the p99 432. That is the store's part, and half of the target. These were only worked out:

| option | why not |
| --- | --- |
| send a merge's record beside the write under way | It counts only after reads that begin when the earlier write is stored, which leaves 20 ms, and it waits for the slower of two |
| hedge uploads at 80 ms and not 130, once none queue | 35 to 50 ms off that step's p99, and about 20 off the whole |
| hedge a log write with a read of its key | It would gain only because the blob service stores first and delays afterwards, which S3 need not do |
| log the merge while its files are being stored | A successor could not tell a late upload from a lost one, so a receipt could name a version that the table never had |
