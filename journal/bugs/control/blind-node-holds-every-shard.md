# A node that could not read the store blocked takeovers and hung scans, once its peers had restarted

**Found by** an independent model-run test of the core under faults, as two bugs. Both came from the fix for N1.

**How it showed.** A node lost its reads, or the whole store, and gave way as it should. Then its peers were restarted.
It now called the store reachable and listed every shard as its own, and a dead peer's shards had no owner for two
minutes. Clients that met it first sent it their scans for ever.

**Cause.** A node admits a new process only after reading its heartbeat, so this one counted both peers as dead. It had
nobody left to ask whether the store worked for others, and a node that is alone never gives way. Its routes named only itself.

**Fix.** A process that has waited 3 s to be judged is evidence enough: it could start, so the store works for it. The
node goes on giving way. It also refuses `routes`, so clients of any release ask another node.

The first version never forgot such a process. A node that was later really alone would then have given way for one
lost bucket, so the evidence now lapses after a minute.

**Test.** `LostBucketTest.aNodeThatCannotReadStaysOutOfTheWayWhenItsPeersRestart` failed before the fix. Both of the
tester's scripts pass on real nodes.

**Cost.** None while the store can be read.
