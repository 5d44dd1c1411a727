# N631: a store that always took 7 s for a small upload never stored it

**Found by** an independent model-run test of the core, as a lead. While each write of a metadata file was answered after 7 s, a checkpoint did not end in 200 s.

**Cause.** An attempt may stand still for 5 s. That doubled only for a read of a whole object, and an upload got longer only if it had 256 KiB or more, through [the link's estimate](../clients/copies-fill-a-slow-link.md).
So every attempt at a small upload, a listing, a range or a delete was given up just before its answer.

**Fix.** The timeout of every request that queues doubles after a timeout. Copies that time out together count once. Log writes and heartbeats keep their 5 s, since a slow answer to those moves the log or the shard.

**Test.** `SlowStoreTest.smallRequestsThatAlwaysOutlastTheFirstTimeoutFinish` failed before, at 7 s and at 18 s.

**Cost.** A request that is lost twice waits 10 s for its second timeout, and 20 s for its third, though hedges still race it. One that always takes over 20 s still fails as `unavailable`.
