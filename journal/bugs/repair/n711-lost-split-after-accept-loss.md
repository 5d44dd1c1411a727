# N711: After `accept-loss`, a disk that showed a lost split stopped its node at every start

**Found by** an independent model-run test of N587's fix, which caused it.

**How it showed.** The store lost a split and the rows after it, which only a node's disk showed. `accept-loss` was run for another shard first. The node then exited and asked for `accept-loss`, which accepted nothing.

**Cause.** The node put its mark beyond the child's own objects, and there were none. The repair had put the parent's snapshot far beyond that, so the mark was already met.

**Fix.** The mark goes beyond the ancestors' logs and snapshots too.

**Test.** The two cases of `test_a_loss_that_was_accepted_in_one_shard_excuses_none_in_another` with lost splits failed first.

**Cost.** Two more listings for each ancestor and bucket, on a node that is about to exit.
