# N652: A live replica of one bucket passed for another route to it

**Found by** an independent model-run test of the fixes of backup and restore. It was a hole that [N496](n496-two-routes-to-one-bucket.md)'s fix opened, and no release had that.

**How it showed.** A node that was given the replica's endpoint for one of two buckets started, took a shard, and acknowledged rows that the original never got. `backup` took the replica as its source too.

**Cause.** An advancing heartbeat counted as proof of the original, but a replica's advances too.

**Fix.** Replication goes one way. So the process also writes a call by the doubted route, and waits for a running node to repeat it in a bucket whose endpoint is known. See `Echo`.
Nothing is written unless a heartbeat advances there, so a still copy stays untouched.

**Rejected.** Judging by the replica's lag, which can be shorter than a beat. Refusing every new route: nodes of 0.3 with two routes could then not be upgraded one at a time.

**Cost.** With several first buckets, a node sends each one GET every 5 seconds. A new route takes up to 5 seconds longer to prove, and needs a running node of 0.4 and the right to write one key, even for `verify` or `backup`.

**Left.** Two-way replication passes. So does a replica of every bucket, which is no mix.

**Test.** `test_a_replica_that_shows_every_heartbeat_is_no_route_to_its_bucket` failed before.
