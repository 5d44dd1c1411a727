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

GCPART
