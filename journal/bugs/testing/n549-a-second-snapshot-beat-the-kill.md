# N549: A test of a lost log could be too slow to lose anything

**Found by** a whole run of CI: `accept-loss` found no loss in `test_a_table_that_loses_all_that_a_snapshot_left_out_is_named_and_merges_on`.

**Cause.** The test kills the nodes after a snapshot that leaves rows out, and deletes the log after it. Since N111's fix, a second snapshot soon follows, so that no rows stay in an idle log. On a crowded machine it came before the kill, and the store then held everything. `accept-loss` was right.

**Fix.** The store refuses each shard's later snapshots until the kill. The assertions are the same.

**Test.** That test, which also passes with a pause of 8 s before the kill. With the pause, it failed before.
