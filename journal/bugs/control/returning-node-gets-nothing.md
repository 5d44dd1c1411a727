# After K21's fix, a node that came back to a busy cluster got no shard

**Found by** an independent model-run test of [that fix](k21-placement-does-not-rest.md), against the released build.

**How it showed.** Four nodes stood at 0.96 of their capacity. A fifth came back from a crash loop, and 40 s after it was steady it still had no shard. The released build evened them out in 10 s.

**Cause.** A join ends the rest for 20 s, but this node became steady later than that. At rest, the gap that a move needed was more than a busy node's whole level. The seeds on which the fix was tried have no node that joins.

**Fix.** The wider gap does not apply to a taker that lacks its share of the hash space.

**Test.** `PlacementTest.aNodeWithNoShardGetsOneThoughABusyClusterIsAtRest`, which failed before. The finder's script now ends with four shards on each node. The 32 seeded runs of K21's entry still pass.

**Cost.** None seen.
