# K138: the wrong side of a cut kept its shards

**Found by** simulated scenarios. Both tests were expected failures, and are now in `IsolationTest`.

**A cut-off node kept its shards while most others lagged.** Their heartbeats said that lag explained their silence. A node stopped saying so only when half of its neighbours had been silent for 24 s,
and they had each lost only one. Now one is enough, unless the node is jammed.

That takes the excuse from nodes that lag and still hear each other. They counted as in touch only if most had answered within the same 400 ms. Now each answer counts, however late, until most have come.

**A sound node gave its shards up when cut from two that had lost a bucket.** The two were the larger side, and with nobody to compare with they soon called themselves sound.
Now a node whose peers have all lost their store is never the one that is cut off. And a node that cannot ask its sound peers keeps its verdict for as long as its own trial fails.

**Cost.** If clients reach only those two, they are not served until the cut or the bucket mends. Neither case was run on real nodes.
