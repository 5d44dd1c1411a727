# On four buckets, one slow bucket could still fill the memory of large passes

**Found by** an independent model-run test of [an earlier fix](slow-bucket-holds-up-the-others.md), which had caused it.

**How it showed.** Uploads to one of four buckets took 4 s, and its tables had 15 MB in 200 partitions each. A table of that size with nothing in that bucket had no receipt after 60 s. Before that fix it took 0.2 s.

**Cause.** Memory is shared by route, which is a pass's log bucket and file bucket, and a route's first pass is never over its share. Four routes lead into the slow bucket, and their first passes filled the room.

**Fix.** When every pass in a full room uses some one bucket, and one has waited a second, a pass that does not use that bucket starts beside them.

**Rejected.** Going back to shares by file bucket, under which passes that wait for a slow log bucket fill a sound bucket's share. Any fixed share has this trouble, since the pool cannot tell in advance which end of a route is slow.

**Test.** `WorkerPoolTest.jobsThatFillTheMemoryAndWaitForOneBucketLetOneAtATimePassElsewhere` failed before.

**Cost.** A room can hold one pass more than its size. While it is full, the other buckets' passes of that size go one at a time. With two slow buckets they wait as before.
