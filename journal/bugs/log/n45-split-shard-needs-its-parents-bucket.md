# N45: With one bucket down, a split shard in another could not change owner

**Found by** independent model-run tests of the history, the log and the operator's tools.

**How it showed.** Shard `001b` lay in a sound bucket, and had no owner for as long as the bucket of `001` was down.

**Cause.** A takeover waited for the marks, which lay with the first shard. Nodes that had not heard of the split could also learn of it only
from the parent's log.

**Fix.** Marks [have copies](../store/n8-lost-shard-folder.md) in the first two buckets. A takeover needs those in the shard's own bucket, or any one if that has none, and
waits 0.4 s for the rest. Moving marks beside their log would have been simpler, but would have lost them with it.

A takeover that cannot read its shard looks for descendants that a mark or a heartbeat names. It believes in one only if that has a snapshot,
because a stranger may have left marks of shards that never were.

**Tests.** Two cases of `SpareEvidenceTest`, each with a bucket that hangs and one that fails. All three scripts pass.
The seeded runs that break a bucket for good now also freeze or restart a node meanwhile, and 1,200 seeds passed.

**Cost.** While a bucket that holds marks is down, a takeover takes 0.4 s longer. A short log whose only evidence is in that bucket is served.
