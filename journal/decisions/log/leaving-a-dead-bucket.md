# K136: why an owner cannot leave a bucket that is wholly down

## The problem

A log leaves a slow bucket by storing a link there. A dead bucket takes no link, so its shards wait: with four buckets, a quarter of all appends.
We would build a way out only if it were safe and left takeovers no less available.

## The two designs

Both are in `proof/model/dead_bucket.pml`, cut down to the one decision that matters: whether the owner's exit or a claimant's link ends the segment.

| design | safe | a takeover needs | a takeover that works today fails when |
| --- | --- | --- | --- |
| today | yes | the log's bucket | |
| an *exit key* in a second bucket, which each claimant must close | yes, 22 states | both buckets | the second bucket is down. With four buckets, one outage then blocks takeovers of half the shards, not a quarter |
| a key in each of three buckets, of which the winner needs two | yes, 705 states | the log's bucket and one more of the three | the other two are down. Also when one is down and the two that are left have split their votes, unless rounds are added |

Letting a claimant go ahead with the log's bucket alone gives two owners in both, which the model shows.

## Why no third design can do better

An owner that leaves does not touch the log's bucket. It cannot tell a bucket that is down from one that only it cannot reach. A claimant that
needs nothing but the log's bucket then shares no object with it, so neither can learn of the other, and both acknowledge. One of them must
give way: either takeovers need another bucket, or owners cannot leave. A lease would escape this, by letting clocks decide safety, which R7 forbids.

## The choice

Neither is built. The majority comes close: with rounds, it loses only when two buckets are down at once. But it does nothing for clusters of one or two
buckets, and rounds over put-if-absent are a consensus protocol inside the fence, on every takeover's path.

It would also buy less than it seems to. Appends would go on. But a checkpoint needs the packs that lie in the dead bucket, unless the owner's disk still has
them, and a table's own files stay under its location. A successor could not replay until the owner had copied all its unmerged rows elsewhere.

I first thought that the majority met the condition, because I counted only outages of one bucket.
