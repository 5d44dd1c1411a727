# Why one node's gains vanished on three

## The problem

One node with a third of the load had reached 0.9 s, while three nodes were no quicker than the release. Nobody had profiled all three at once, since that needs the whole machine.
This is such a profile of `dense --deployed` on a Zen 5, with a p99 of 1,275 ms. The twelve cores were full for one second. Figures are core-seconds in it, to the nearest tenth or so.

| steady load | passes | uploads | handshakes | new sockets | metadata | the loop | compiler | collector | packs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2.8 | 2.4 | 1.4 | 1.2 | 1.0 | 0.6 | 0.6 | 0.6 | 0.4 | 0.4 |

Three things differ from one node.

1. **The steady load costs 1.15 cores a node, not 0.65,** because of relays and standbys. It goes on during the burst, so it both adds work and stretches the rest.
2. **The blob service was a second limit.** It took 4.1 core-seconds of its six cores within 1.4 s. A Zen 3 needs about 1.4 times that, and putting handshakes first had squeezed the uploads into less time.
3. **Few passes copied.** A late store looks like a narrow link, so most passes compressed.

## What was built

**The blob service runs on Netty's loops.** Under Jetty a PUT woke about eight threads: a selector for each piece of the body, the committer, a timer, and its own after each. Now a small request's thread starts when the body is whole,
commits for itself unless another is at it, and leaves the delay to the loop. Delays, limits and faults are as they were. In the burst's two seconds its CPU fell from 7.2, 6.2 and 6.2 core-seconds to 4.6, 4.9 and 4.9.

It is still the limit in the first run on a new virtual machine. A local profile showed why that may be: the first touch of a page for the file cache took a quarter of its time, presumably as a fault in the host.
Files made ready beforehand would hide that. They were not built, since later runs reuse the pages.

**`Scarcity` allows 8 MiB and twice what was lately stored,** where it allowed the larger of 8 MiB and once that. One node then copied 577 and 603 of 667 passes. This is near a rule that [the model](the-copying-pass.md#when-to-copy) put 3% behind on a link of 1 Gbit/s. It was not timed on such a link.

**Standbys leave logs unread for a burst's first second,** which is 0.3 core-seconds by the profile. **A seal finds its tablet's rows by a set,** not by a search of the log object, which is 0.07.

**The compiler has its own trap limits again.** They had been 0, so that a burst would throw no code away. But the compiler also takes a limit of 0 to mean that every intrinsic which may trap has trapped too often. Each capturing lambda was then made by a native call.
The warm-up, which came later, takes most of a burst's branches early anyway.

## Measured

`dense --deployed --check 0/50`, alternately, with fresh seeds, on 32-core Zen 3 machines. Each pair of rows is one machine. Times are in ms, and * marks a run that the blob service limited.

| | p50 | p99 | hot table | cores before the burst | append p99 |
| --- | --- | --- | --- | --- | --- |
| before | 1,370*; 1,512; 1,399* | 1,974*; 1,805; 1,755* | 2,359; 1,760; 1,438 | 3.77; 3.84; 3.42 | 337 to 400 |
| the blob service, `Scarcity`, standbys and seals | 1,088; 1,165; 1,272 | 1,629; 1,794; 1,737 | 1,519; 1,601; 1,948 | 3.33; 3.56; 3.51 | 323 to 349 |
| and [waking less often](waking-less-often.md) | 1,431*; 1,207; 1,127 | 1,756*; 1,832; 1,553 | 1,792; 1,886; 1,506 | 3.45; 3.27; 3.15 | 321 to 370 |
| and the trap limits | 1,103; 1,039; 1,207 | 1,504; 1,422; 1,958 | 1,776; 2,095; 1,880 | 2.86; 2.82; 2.96 | 313 to 320 |

The four changes of the second row were not timed apart. The trap limits' 12% of the cores is outside the other row's range. Their gain in the p99 is not.

## What did not help

**Helping with handshakes only when they would otherwise take 450 ms** ("Try helping with handshakes only when they fall behind"). On one Zen 5 node, all passes had been made within 240 ms, and their files queued for the store.
Mixing them with the handshakes took a file's upload from 103 ms to 66, but the last pass ended later: the p99 was 876 against 883.

**The usual inlining, with the trap limits back.** On one noisy host, `dense` had 3.25 and 3.15 cores before its burst, and `dense-kill` with our limits on inlining had 3.03 and 3.30. So those stay.

These were only worked out:

| option | why not |
| --- | --- |
| two copies of a log write that many checkpoints wait for | The second is refused, and must then read the first, which leaves about 20 ms |
| the hot table's pass last | It would take 130 ms off the p99, which ignores one table in 2,000, by giving that table 800 more |
| no dictionary in a copying pass | 0.3 core-seconds, less 0.1 for the larger upload |

## What is left

After the last pass a checkpoint still needs four PUTs, the end of the log write under way, and its own. On one node those steps had medians of 90 and 115 ms, and the p99 came 290 to 350 ms after the last pass.
So 0.8 s needs the cores to be done in 0.5 s, which is 6 core-seconds. A Zen 5 needs about 10 and a Zen 3 about 14, spread over ten causes. **The target needs about twice the cores, or jobs that keep their connections and smaller passes.**

Alternately with the release, the p99 was 1,700, 1,534 and 1,732 against 1,980, 2,109 and 1,984. **A kill in the burst stops some writes for longer than it did:** 3.0 to 3.5 s against 1.9.
In a local profile the death was noticed 0.8 s after it was due, and the takeovers took 0.2 to 0.3 s. The dead node's jobs then all shook hands again, on full cores. [Sparing them the handshakes](../clients/a-spare-connection.md) helped only in smaller runs.

## Wrong guesses

I blamed my own change to the blob service's files for its full cores. That was 0.1 of its 4.1 core-seconds. Two runs side by side on crowded cores showed nothing for the trap limits, and I nearly left them.
