# N48: after a restart, a node wrote to an added bucket that it could not use

**Found by** an independent model-run check of the whole cluster's history.

**How it showed.** A bucket was added on which the nodes had no rights. Running nodes kept away from it, but after a restart half of the
checkpoints never ended.

**Cause.** Opening `cluster` put every added bucket to use, without the trial that a running node makes.

**Fix.** There is one way into use, `AddedBucket.useKnown`, and it tries the bucket. Leaving that to the three-second watch would have been
simpler, but then each restart would send some files of the added bucket's tables to their former folders, and ClickHouse cannot read a
table in two buckets. So a start waits for the trials, side by side. Through the guard of [N3](n3-copy-deletes-from-added-bucket.md) they now cover
listing and deleting too.

**Still open.** An added bucket that works at first and is lost later holds up the tables that are about to move into it, until the node restarts.

**Test.** `test_buckets.py::test_a_restarted_node_keeps_away_from_an_added_bucket_that_refuses_it` fails on the released build.

**Cost.** A start waits up to 5 s for an added bucket that is silent.
