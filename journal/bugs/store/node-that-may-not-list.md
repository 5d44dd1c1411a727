# A node that was refused only listings was handed shards that it could not open

Found by an independent model-run test of the cluster.

**How it showed.** One of three nodes lost the right to list, and another was killed. The first could open no shard. Its peer took the shard after 30 s and handed it
straight back, so it was served for a moment in every 35 s.

**Cause.** Listings were the one kind of read that [`Refusals`](../control/k19-a-node-that-the-store-serves-worse.md) did not count.

**Fix.** It counts those of a folder, and their trial is a listing of that folder. Adding a listing to the buckets' probe was rejected, since it costs a request at every probe.

**Test.** `RefusedListingsTest.aNodeThatMayNotListStaysOutUntilItMay` fails without the fix. The tester's script passes.

**Cost.** One listing every 10 s from the node that is out, and one from a peer.
