# A node that nobody could reach took every shard, while another was slow at the store

**Found by** an independent model-run test of [an earlier fix](mute-peer-outvotes-a-sound-node.md), which had caused it.

**How it showed.** Of three nodes, one had shed its shards because its store requests took 0.6 s. The lowest was then cut from peers and clients. The sound third gave way to it, and no table took a write until the cut ended.

**Cause.** A peer with store trouble had no say in who is cut off, even when it was in touch. Two against one became a tie, which the lowest address wins.

**Fix.** Such a peer is left out only if it answers pings and sends none, or if the count is a tie with it.

**Rejected.** Counting it only for the side that it is in touch with. The node on the other side would still see a tie, and keep its shards.

**Test.** Three of the four cases of `IsolationTest.aPeerWithStoreTroubleStillShowsWhichOfTheOthersIsCutOff` failed before.

**Cost.** A sound node that is cut from two peers which both have store trouble counts itself as the one cut off. A later model-run test showed that the build before did so too, 10 s later. `KnownHandicapsTest` holds it as an expected failure.
