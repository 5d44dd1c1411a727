# A kill in a burst is short of cores

*Where does the time go between a node's death and the last receipt?*

## The timeline

`dense-kill --deployed` kills the hot table's owner 0.2 s into the burst. The aims are a checkpoint p99 of 1.5 s and a longest gap in writes of 1.2 s. This is one full-size run on a quiet machine, with release 0.4's append path and passes.

| s after the kill | what happens |
| --- | --- |
| 0.13 | The peers count the node as dead, since nothing listens at its address |
| 0.37 to 0.59 | Its four shards are served again. Loading took 110 to 250 ms, the claim 19 to 51, and confirming it 73 to 194 |
| until 3 | Both survivors use 3.9 of their 4 cores. Their queues hold 709 passes, and a second later 159 |

The burst and the steady load took 23 core-seconds on two nodes, against about 17 on three for a calm burst. The 2,000 clients made 4,204 requests.
So noticing the death and taking over cost half a second, in which the survivors had their own checkpoints to work on. The rest is that work divided by eight cores.

## What was ruled out

- **Clients' pauses.** By the code, a broken connection's calls go to the spare at once, and a new route ends any pause.
- **Cold caches.** I profiled the survivors for 4.5 s around a kill, at 15% of the load on four crowded cores. Of 7.1 core-seconds, the compilers took 3.1 in that short run.
  Reading the inherited tables' metadata took 0.02, and the takeovers about 0.1. Nothing that only an heir does stood out.
- **Moves for balance** could stop an inherited shard a second time. They [now wait](why-a-node-is-slow.md#no-moves-in-a-burst) until the burst is over.

## Where it stands

Nothing was changed in the takeover for this. Cheaper appends, passes and commits took the p99 from 2.72 to 2.26 s, and the gap from 2.7 to 1.7 s, in single runs on a quiet machine. Both aims are missed.
A calm burst fills twelve cores for about a second, so eight cores need a second and a half before any of the dead node's work is repeated. The aim needs a checkpoint that is about a third cheaper again.
