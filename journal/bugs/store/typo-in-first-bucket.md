# One node with a typo in the first bucket's URL damaged the running cluster

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A node was added with `prd` for `prod` in the first of two URLs. It was healthy, no client used it, and afterwards four of the real cluster's ten tables were `corrupt`.

**Cause.** The node made a new cluster in the empty place, and took the real second bucket for its own, since `bucket 2 of 2` names no cluster. It
saw no heartbeats, claimed the logs there, and committed merges whose files lay under the typo.

**Fix.** That of [N5](n5-wrong-second-bucket.md), which was written before this was reported: a cluster is made only if *every* bucket is empty, and a later
bucket's `identity` names the first.

**Test.** `ClusterBucketsTest.anEmptyFirstBucketDoesNotTakeOverAnotherClustersSecond`. The class that it tests is new, so the failure without the fix is the tester's script's.

**Cost.** None beyond N5's.
