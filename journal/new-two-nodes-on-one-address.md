# Two nodes on one address looked healthy

**Found by** an independent model-run reading of the code, as a lead.

**How it showed.** In the simulator they took each other's shards about twice a minute, and the status showed nothing. The fence held, so no row was lost.

**Cause.** Peers keep one node for each address, and took each of the two for the other's restart.

**Fix.** A node reads its own heartbeat every 10 s, just before it overwrites it. After three sights of another run that is still moving, it reports a stall that names the cause.

**What failed.** The read was first sent beside the write, which often overtook it. The write now waits a tick.

**Not done.** Neither node stops by itself. The older may be a frozen node that was replaced, or the right one beside a copied configuration, and the heartbeat does not say which.

**Test.** `StallTest.twoNodesOnOneAddress`.

**Cost.** One read for each node every 10 s, or two on several buckets.
