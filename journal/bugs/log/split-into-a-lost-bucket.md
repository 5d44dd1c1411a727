# A split moved sound tables into a bucket that was down

**Found by** an independent model-run test of the core.

**How it showed.** With the second of two buckets down, `split_shard` answered `done`, and about half of the shard's tables stopped.

**Cause.** A split's upper child lies in the next bucket, and nothing tried that bucket first. A split cannot be undone.

**Fix.** `Shard.split`, which the balancer uses too, first writes and reads a probe there. A call is told `busy` until that works.

**Test.** `SpareEvidenceTest.aSplitWaitsForTheBucketOfItsUpperChild`.

**Cost.** One round trip to the store before a split, while the shard goes on serving. A bucket that fails just after the probe still gets the child.
