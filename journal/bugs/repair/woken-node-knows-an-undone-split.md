# A woken node stopped a shard whose split a restore had undone

Found by an independent model-run test of the cluster.

**How it showed.** A shard split, its node was paused, and an earlier backup was restored. When the node woke, no table of that shard took a write until every node had been restarted.

**Cause.** Nodes learn of splits from each other, and never forgot one. The parent's owner let go on that word, and the children could not be replayed.

**Fix.** A takeover that finds no split in the parent's log puts the parent back on the node's map. From then on that node believes in the split only if the store shows it, since the woken node may go on naming a child.

A child's snapshot may land after the restore too, and would replay well. So a child is doubted if an ancestor is known to have gone further, and the ancestor's log decides. `accept-loss` leaves a mark at each
new position, so that a node knows this before it has heard from anyone. A later `accept-loss` passes over traces of children that lie below a mended parent, which it would have taken for a lost split.

**What went wrong.** The first form doubted only a child that replayed. The woken owner's next write had landed beyond the snapshot, so the child was refused as damaged. The test also showed the parent splitting
again at once, under the same names, so a doubted child then starts from the new split.

**Test.** Both cases of `test_woken_nodes_forget_a_split_that_a_restore_undid` failed before.

**Cost.** The shard is unserved for the few seconds that this takes. If a log has really lost its split and one child has no snapshot, its sibling now waits for `accept-loss` too.

**What this missed.** Two later model-run tests paused a node inside a child's takeover, after this check and before its claim. That node still served the undone history.
