# K17 and K22: does trouble end when its cause does?

**Found by** the history check (K17) and the bench on thirty machines (K22). Neither was run again for this entry, so **neither is shown to be fixed** on real processes. The one loop that the simulator showed is closed.

**Loops that were closed.** [One survivor taking every shard](k16-one-survivor-takes-every-shard.md), [a slow node being given shards again](k19-a-node-that-the-store-serves-worse.md),
and [shards moving in a cluster that is too small](k21-placement-does-not-rest.md).

**Test.** `OverloadTest` puts all requests in one queue at a store with a fixed rate, which serves even those that were given up. It has 15 nodes, and passed with 30 too. Four jobs a node write and checkpoint throughout. After
40 s at a tenth of the rate that they need, the death of a third of the nodes, or of all, every waiting call must end within 10 s. Then nothing may wait 2 s or move, and no claim may have been lost.

**What it showed.** At first, no loop. With 30 nodes at a fifth of the needed rate, nodes sent fewer requests than when healthy, and no shard moved. The first version counted the 10 s from the moment that the rate came back, and
missed by a second: the store spent about 5 s on its own queue of 13,000 requests. The test now counts from when that is served, under twice the overload.

**The first form came back, and failed.** A second reader restored it, since most of that queue is the nodes' own doing. With 15 nodes at a fifth of the needed rate, the last call ends 13 s after the rate
returns. The store's queue of 9,600 requests takes 7 s. About half of it is the first reads of takeovers, none of which wins a shard. They go on to replay the logs, 3,500 reads in two seconds, and the waiting
appends queue behind those. One cure was tried: a node that does not reach the store itself begins no takeover. It changed nothing, so the takeovers begin while their nodes still count as reaching it. Not tried: ending
a takeover when its shard's owner reaches the store again.

**The loop.** A third model counted the requests and the takeovers under way in each second. A node counts as cut from the store after 3 s with no answer, and as back after any one answer. So a store that is slow for
all silences nodes by turns. The few that had just been answered were dealt all the others' shards. Their listings timed out and were sent again, which lengthened the queue and silenced them too, and the next node to
be answered began the same takeovers. After 40 s nearly 400 were under way, for some 45 shards.

**The fix.** In each bucket a node takes the shards of one living peer at a time (`Rescues`). It needs no guess at how slow is too slow: a takeover that has not ended is the evidence. A dead node's shards, and a
restarted node's own, never wait. About 60 takeovers are now under way at most, the queue is 6,400, and the last call ends after 8 s, on each of seven seeds. The case passes unchanged. `RescueTest` fails if turns are not kept by bucket,
since a takeover in a bucket that is down does not end.

**Cost.** Where several nodes lose the store at once, an heir takes their shards one node after another. At first a turn lasted until its claims had ended, which [held up sound shards](rescue-waits-for-a-refused-claim.md).
Half of the remaining wait in `OverloadTest` is still the store's queue: probes, retries and those 60 takeovers, which win nothing.

**What it cannot show.** Simulated nodes have no limit of cores, handshakes or descriptors, which is where the real runs spent their time.
