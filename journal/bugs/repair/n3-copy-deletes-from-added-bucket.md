# N3: a node on a copy deleted the original's live files in an added bucket

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A cluster that had had `bucket add` was copied to other names, as a restore drill does. One idle node on the
copy deleted 24 of the 56 objects in the original's added bucket, and six of twelve tables became `corrupt`.

**Cause.** `buckets/<n>` holds an absolute URL, and a node opened it without asking whose it was. The copy's claim ended the
copied epoch, so its sweep took all that the original had uploaded since for orphans.

**Fix.** Two guards, of which either is enough. The copy is refused as a whole ([N4](n4-copy-under-another-name.md)). And an added bucket is
opened behind a `GuardedBucket`, which sends it nothing, reads and deletes included, until its `stripe` names this cluster's first
bucket and its `identity`, if it has one, is this cluster's. Commands go through the same guard. `bucket add` now also refuses a
place that holds a cluster's data without a mark.

A wrong added bucket does not stop the node, though the first design said that it should. A bucket cannot be removed from a cluster,
so that would have let one deleted bucket stop every table for good. Its requests fail with the cause instead.

**Tests.** `test_buckets.py::test_a_copy_under_another_name_is_refused_and_leaves_the_added_bucket_alone` fails on the released build.
`ClusterBucketsTest.anotherClustersAddedBucketIsNeverTouched` covers the second guard alone.

**Cost.** About ten small requests to each added bucket, once for each start.
