# After `bucket-moved`, the former endpoints could still pass

**Found by** reading the fix of [K109](k109-mix-of-original-and-copy.md). No release had it.

**Cause.** A bucket that has been moved from keeps its record of the former endpoints, so only a bucket that stayed can refuse them. The move skipped one that was down or slow.
And only the first two buckets had records, so none could object if both had moved.

**Fix.** Every first bucket has records. `bucket-moved` fails unless each answers. A start waits 3 seconds for a slow bucket's records, instead of half a second.

**Cost.** A node that still has `bucket-moved` set does not start while a bucket is down. Any other start takes 2.5 seconds longer then.

**Left.** A node that starts while all the buckets that stayed are down does not compare endpoints when they return.

**Tests.** `CopiedBucketTest.aMoveIsNotRecordedWithoutEveryBucket` and `theLastBucketAloneShowsThatTheOthersHaveMoved`.
