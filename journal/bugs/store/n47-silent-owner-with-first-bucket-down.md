# N47: With the first bucket down, a silent owner was never replaced

**Found by** an independent model-run test of the history.

**How it showed.** A frozen node kept its shards in the second bucket for as long as the first was down.

**Cause.** Only a successful read of a heartbeat can show that it has stopped, and all heartbeats lay in the first bucket.

**Fix.** `Heartbeats` writes each to the second bucket too. Discovery, admission and the verdict of death need one copy, and take the newest.
A failed read is still no death. Nor is a missing second copy, which the last release does not write.

**Tests.** `SpareEvidenceTest.aFrozenOwnerIsReplacedWhileTheFirstBucketIsDown`. The script passes: an append took 2.0 s. So does one from a
later test of the core, in which the survivor of two nodes took its hung peer for a cut and gave up its own shards: that peer now counts as dead.
The simulator's tests knew a heartbeat by the
prefix `nodes/`, so six of them failed on the second copy. They now ask `Keys.isHeartbeat`.

**Cost.** A cluster on several buckets writes and reads twice as many heartbeats. A silent node that has no second copy, such as one of the
last release, is still not replaced while the first bucket is down.

## Nor was one that had stopped in good order

A later independent model-run test of the cluster stopped every node, left their addresses silent as those of ended machines are, and started others while the first bucket was down. No shard was
served until it came back. The claims still named the old nodes, a clean stop deletes both heartbeats, and a missing second copy was no death.

Once the first bucket has been silent for 3 s, a missing second copy now counts, except at an address where a node of the last release has answered. Leaving the second copy behind at a stop
was rejected: to every reader it would be a crashed node's. `aNewMachineReplacesStoppedOnesThatAreSilentWhileTheFirstBucketIsDown` fails without the fix.

The cost is a needless takeover of an old node's shards, if the first bucket is down and the new node has been cut from it since its start.
