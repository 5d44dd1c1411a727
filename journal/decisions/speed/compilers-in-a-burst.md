# A checkpoint's code is optimized during the warm-up, and not in the first burst

## The problem

Although a node had warmed up, its first burst still kept the JIT compilers busy for 1.2 ms a checkpoint. They run at a low priority, but a core that runs a compiler does not look idle, so the kernel is slower to give it other threads.

## The cause

I logged every compilation, deoptimization and loaded class of one node, under a third of `dense`'s burst on crowded cores. In and just after the burst, the optimizing compiler took 375 methods. Only 57 had been optimized before and thrown away.
The other 318 were new to it, and nearly all run once for each checkpoint or connection.

JDK 25 optimizes a method of the training run when the method next reports to the JVM, which is at its 2,048th call. The warm-up plays 2,100 checkpoints for that reason, but gives up after 10 s, and here it did.
It left those methods a few hundred calls short, which is the worst place: the real burst then took them all over the line.

## The change

`-XX:Tier2InvokeNotifyFreqLog=9` has them report at their 512th call, which six practice bursts reach.

| one node, crowded cores | methods optimized in and after the burst | the optimizing compiler's CPU for them, ms |
| --- | --- | --- |
| before, one run | 375 | 3,080 |
| with the flag, two runs | 124; 160 | 1,030; 2,490, under a profiler that sampled twice as often |

On three nodes of a quiet machine, that compiler then took 195 and 260 µs for each of `dense`'s checkpoints, and the quick one 87 and 101. [Before this round](where-the-time-goes.md) they took 0.45 of each node's cores, or about 600 µs.
Those runs also have the other changes of this release, and the flag was not timed alone there.

[This flag was once rejected](compiling-a-node.md), since every node then compiles sooner, however small its cluster. That price remains, and I did not measure it. It is paid once, at a low priority.

## What is still thrown away

A burst deoptimizes 30 to 80 methods, wherever it differs from the practice.

| difference | thrown away | done |
| --- | --- | --- |
| a seal that runs out, and the watch that follows | `Session.request` and the checks that every call passes, since the watch's class was not initialized | A tenth of the practice's jobs now seal and then watch |
| a read with a filter | Iceberg's expressions, and the maps under them | A quarter of its reads now have one |
| a real store, an RSA key, a hedge that loses, large files | a few methods each | Nothing. The scratch cluster would need an S3 server, and a key that takes a second to make |

Those two additions were not timed alone. Trap limits of 0 would end most of the rest, but [cost an eighth of the steady CPU](a-burst-on-three-nodes.md).

## The collector

With [passes that make little garbage](a-pass-makes-no-garbage.md), one node allocated 600 MB during its burst. Of that, 135 MB was its pool of pages, which is now made beforehand, and over 130 MB was the appends' own.
A young generation holds 1,300 MB, so a burst now meets one young collection on some nodes and none on others. On the quiet machine, one run of `dense` had two such pauses on its three nodes, of 20 and 25 ms.

**The other run met a concurrent marking,** with eleven pauses of 15 to 48 ms and 710 µs of CPU for each checkpoint. Its log did not say what began it.
A later run logged the causes. On two of three nodes, 3.1 to 3.4 GB of a 5.4 GB heap were in use after each collection in the burst, where the threshold for marking is 3.2. Large arrays then began a marking again and again, four times in 1.2 s on one node.
The third node held 1.9 GB and had no pause in the burst. That run was from before the pool was made beforehand, which removes most of a burst's large arrays but not the heap's nearness to the threshold.

No option of the collector was changed, since no run was left to time one. `-XX:InitiatingHeapOccupancyPercent=72` is the next thing to try, with the tests of small heaps beside it. Compact object headers were not tried.
