# K21: at three quarters of capacity, shards went on splitting and moving

**Found by** the project's own simulator, on other seeds than the one that `LoadedPlacementTest` uses. The test had passed by the luck of that seed. It failed
when the fix for K1 added reads to every log write, and so changed the simulator's random draws.

**How it showed.** Under a steady load, two or three shards still moved between the second minute and the fourth, on three of six seeds.

**Cause.** Three things, seen by logging each move with both nodes' loads.

1. A node counted as stuck, and split a shard, if it was above the mean and past 55% of its capacity. In a busy cluster that is half of the nodes, whatever is done.
   Each split made lighter shards, which allowed more moves, and each move ended the rest.
2. A shard whose load was near the limit of one log crossed it by noise, minutes later, and split.
3. A cluster counted as at rest while its load was still rising.

**What failed.** An earlier fix, which had been set aside, mends only the third. Alone it made things worse: 4 of 6 seeds failed, and with a longer time in motion 5 or 6 of 6,
because the lower threshold then applied for longer. Widening the band alone left the second cause, on 2 of 6. With that mended but not the third, one seed left a node at 1.13 of
its capacity, since the cluster was "at rest" from the start. Counting any rise of a tenth, however slow, ended the rest again late on 2 of 16.

**Fix.** The gap that moves or splits a shard widens with the whole cluster's load, three times as much at rest, and not at all for a node past its capacity. At rest a shard must be a
quarter over the limit of a log to split. A load that has risen by a tenth within 20 s is not at rest.

**Test.** `LoadedPlacementTest`, unchanged, which failed before. Its two cases for a heavy load were also run with the world's seed changed by hand: 32 of 32 passed, on four seeds that had
failed and twelve that were new. The constants were chosen on seeds 1 to 16 of that same workload, with eight nodes. Thirty nodes were not run.

**Later, on seeds that nobody chose.** Two more faults showed, in 2 of 16 seeds and in 3 of 32. In a cluster at three times its capacity, a node that had caught up for a moment was given a shard, or split
one. Nothing enforced the manual's "shards stay" while most nodes are full, and now `Placement` does (`PlacementTest.whileMostNodesAreFullOnlyOneThatHasLongHadRoomIsGivenMore`). And a stuck log hid from the
status that appends were waiting for credit; both are now told. The two cases then passed on 48 seeds from 6,892, and the other four had passed on the first 32 of those.

A node that stays slow has [an entry of its own](k19-a-node-that-the-store-serves-worse.md).

**Cost.** A busy cluster is balanced less finely. The busiest node ended at 0.83 to 0.92 of its capacity, against 0.81 to 0.90, after 6 to 26 takeovers against 32 to 44.
