Superseded in part by [the first burst](first-burst.md): a node now warms up.

# A burst on a cold JVM

*What does uncompiled code cost?*

## The problem

Ingest goes on all the time, so its code is compiled. A burst, a takeover and a replay come rarely, and a node that has
just restarted has compiled nothing. In [the lake alone](first-release.md#parquet-and-iceberg-alone), 2,000 commits take three times
the CPU in a fresh JVM. Nobody had timed what a client feels of that.

## Options

| option | flag for the nodes |
| --- | --- |
| the ahead-of-time cache, trained on ingest, bursts and a peer's death; G1 | the default |
| no cache | `-XX:AOTMode=off` |
| the cache and a warm-up | `-Dtidewater.warmUp=true` at commit 4805570, "Try warming a node up on a bucket in memory" |
| the cache and the parallel collector | `-XX:+UseParallelGC` |
| ZGC, which cannot use this cache | `-XX:+UseZGC` |

The warm-up runs a second node inside the process, at nice 10, over a bucket in memory. It makes six rounds of a takeover,
240 checkpoints and 1,000 appends, while the real node already serves. It took 3 to 5 s.

## Measured

`varied/cold` appends 200,000 rows a second to 2,000 tables, and checkpoints them all three times. All three nodes are
killed at 7 s, so the burst at 15 s falls on a cluster that has served for about four seconds. The burst at 25 s is warm. One
node is killed at 29 s, and the burst at 47 s is the first since. How many shards it had back by then was not recorded.
The burst cannot come much sooner, since a restarted node is given no shard for several seconds.

```sh
./tidewater bench --workload workloads/varied/cold.json --seed $RANDOM --node-jvm-flag=-XX:AOTMode=off
```

Three rounds in shuffled order with fresh seeds, at 4805570, on a 32-core machine that ran nothing else, with the store on
tmpfs. Checkpoint p99 in ms; every run passed its checks.

| option | all cold | warm | one node cold | write gap when all restart | largest node, MiB |
| --- | --- | --- | --- | --- | --- |
| **cache** | 2,032; 2,008; 1,918 | 1,578; 1,570; 1,632 | 1,688; 1,645; 1,662 | 3,784; 3,776; 3,749 | 4,100 |
| no cache | 1,975; 2,390; 2,443 | 1,725; 1,652; 1,580 | 1,710; 2,082; 1,710 | 5,125; 6,350; 5,277 | 4,100 |
| warm-up | 2,044; 1,934; 1,881 | 1,591; 1,576; 1,647 | 1,617; 1,624; 1,595 | 3,642; 3,856; 3,619 | 4,100 |
| parallel | 1,886; 1,962; 1,908 | 1,572; 1,596; 1,617 | 1,579; 1,601; 1,652 | 3,732; 3,569; 3,807 | 2,200 |
| ZGC | 2,542; 2,615; 2,417 | 1,581; 1,609; 1,545 | 1,639; 1,764; 2,697 | 7,845; 7,803; 7,810 | 6,600 |

The store's rate limit holds a warm p99 near 1.6 s, and hides a cold node behind it. The median shows more: with the
cache it is 1,210 all cold, 850 with one node cold, and 560 warm.

### One checkpoint on an idle cluster

An idle node never runs the checkpoint's code often enough to compile it, so I expected a warm-up to help most here.
`varied/lone`, median in ms, one run of each in shuffled order on each of three 4-core virtual machines:

| option | median | cores, while the load ran |
| --- | --- | --- |
| **cache** | 149; 152; 135 | 0.8 |
| no cache | 159; 157; 155 | 0.9 |
| warm-up | 148; 147; 136 | 1.4 |
| compiling after a tenth of the calls (`-XX:CompileThresholdScaling=0.1`) | 155; 145; 152 | 2.0 |

The cache is worth about 10 ms and the warm-up nothing. What remains is the store: the slowest of four PUTs, and a log write.

### The parallel collector at full size

It looked like the winner above, at half the memory. But that load is small and each node lived for 43 s at most. So one node
was given its third of `dense` for 150 s, once, on a busy machine. Rows outlive a young collection, so the old generation grew
by 45 MB a second until the heap held 7,951 MiB, of which 674 were live. The process reached 8,718 MiB, against a target of
8,192, and the full collection stopped it for 336 ms. [Shenandoah](burst-overheads.md) had already lost on CPU.

## The choice

The cache and G1 stay, with no warm-up.

- The cache takes 400 ms off an all-cold burst, and 1.5 s off the write gap of a whole restart.
- The warm-up took 45 to 75 ms off a cold burst's median p99, which is about what one option's runs differ by. It costs
  seconds of CPU at every start, and 150 lines that must follow every change to the node's wiring.
- ZGC loses the cache and compressed pointers, and was the slowest to start.

Not measured: whether a warm-up shortens the first takeover of a node that has been up for long. The cache's training has one
takeover, and a node that joins a busy cluster replays a few shards for practice. The all-cold restart, in which every node
replays and claims, had the same write gap with the warm-up, but there the warm-up had only just begun.
