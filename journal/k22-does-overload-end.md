# K17 and K22: does trouble end when its cause does?

**Found by** the history check (K17) and the bench on thirty machines (K22). Neither was run again for this entry, so **neither is shown to be fixed.**

**Loops that were closed.** [One survivor taking every shard](k16-one-survivor-takes-every-shard.md), [a slow node being given shards again](k19-a-node-that-the-store-serves-worse.md),
and [shards moving in a cluster that is too small](k21-placement-does-not-rest.md).

**Test.** `OverloadTest` puts all requests in one queue at a store with a fixed rate, which serves even those that were given up. It has 15 nodes, and passed with 30 too. Four jobs a node write and checkpoint throughout. After
40 s at a tenth of the rate that they need, the death of a third of the nodes, or of all, every waiting call must end within 10 s. Then nothing may wait 2 s or move, and no claim may have been lost.

**What it showed.** No loop. With 30 nodes at a fifth of the needed rate, nodes sent fewer requests than when healthy, and no shard moved. The first version counted the 10 s from the moment that the rate came back, and
missed by a second: the store spent about 5 s on its own queue of 13,000 requests. The test now counts from when that is served, under twice the overload.

**The first form is back, and fails.** A second reader restored it, since most of that queue is the nodes' own doing. With 15 nodes at a fifth of the needed rate, the last call ends 13 s after the rate
returns. The store's queue of 9,600 requests takes 7 s. About half of it is the first reads of takeovers, none of which wins a shard. They go on to replay the logs, 3,500 reads in two seconds, and the waiting
appends queue behind those. One cure was tried: a node that does not reach the store itself begins no takeover. It changed nothing, so the takeovers begin while their nodes still count as reaching it. Not tried: ending
a takeover when its shard's owner reaches the store again. The case is an expected failure in `OverloadTest`.

**What it cannot show.** Simulated nodes have no limit of cores, handshakes or descriptors, which is where the real runs spent their time.
