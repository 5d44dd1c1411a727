# N48: after a restart, a node wrote to an added bucket that it could not use

**Found by** an independent model-run check of the whole cluster's history.

**How it showed.** A bucket was added on which the nodes had no rights. Running nodes kept away from it, but after a restart half of the
checkpoints never ended.

**Cause.** Opening `cluster` put every added bucket to use, without the trial that a running node makes.

**Fix.** There is one way into use, `AddedBucket.useKnown`, and it tries the bucket. Leaving that to the three-second watch would have been
simpler, but then each restart would send some files of the added bucket's tables to their former folders, and ClickHouse cannot read a
table in two buckets. So a start waits for the trials, side by side. Through the guard of [N3](../repair/n3-copy-deletes-from-added-bucket.md) they now cover
listing and deleting too.

**A bucket that is lost later** held up the tables that were about to move into it. Once it has been silent for 20 s, their files go to the folder that they had before, which
sweeps look in anyway. A home tablet whose table is there already waits. Other tablets cannot know that, so a long outage can leave such a table with files in two buckets.
`BucketDownTest.tablesWithNothingInALostAddedBucketFinishTheirCheckpoints` fails without this.

**Test.** `test_buckets.py::test_a_restarted_node_keeps_away_from_an_added_bucket_that_refuses_it` fails on the released build.

**Cost.** A start waits up to 5 s for an added bucket that is silent.
