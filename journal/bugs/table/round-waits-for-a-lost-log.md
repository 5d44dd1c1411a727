# One bucket's outage stopped the maintenance of other buckets' tables

**Found by** an independent model-run test of [an earlier fix](../shard/slow-bucket-holds-up-the-others.md).

**How it showed.** While the second of two buckets gave errors, 17 tables with their log and files in the first got no round, and grew to 57 data files. Nothing said so. No row was lost.

**Cause.** A round of a table with its files in the first bucket and its log in the second waited for ever to commit. It kept its place in the pool, and a bucket has only one such place.
Passes had been taught to leave the pool when their log is stuck, and rounds had not.

**Fix.** A round that has only its commit left leaves the pool while its log is stuck, and that shard begins no other.

**Rejected.** A place for each pair of log bucket and file bucket. Two rounds that wait for one lost bucket would then fill the whole room.

**Test.** `SharedFateTest.aRoundWhoseLogIsInALostBucketHoldsUpNoOtherShardsMaintenance` failed before. In the finder's case the tables now stay below about 25 files.

**Cost.** Such a round's last files stay in memory uncounted until its log returns.
