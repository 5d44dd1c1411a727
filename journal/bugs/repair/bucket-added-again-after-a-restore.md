Superseded by [no-restore-in-place](../../decisions/repair/no-restore-in-place.md).

# A bucket that is added again after a restore can make a sound log look short

**Found by** an independent model-run test of the fixes for restores. It is still open, and loses no row.

**How it showed.** A bucket was added after a backup, was not emptied at the restore, and was added again. `verify` said that a later epoch had uploads, and `accept-loss --restored` refused each later backup as torn. Nodes served well.

**Cause.** The restore's new epochs pass those of all uploads that it can see, and the restored cluster did not know that bucket. Its old files then count as evidence.

**Why it is not fixed.** `bucket add` could refuse a bucket that holds this cluster's files. But a cluster that has lost its record of a bucket looks the same, and could then never reach its live files again.
The procedure now says to empty such buckets too.

**Test.** `ClusterBucketsTest.norIsOneThatKeptItsFilesThroughARestore`, an expected failure.
