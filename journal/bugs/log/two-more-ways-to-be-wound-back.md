# Two more ways in which a wound-back bucket lost later rows

Both were known by reasoning, and both were then reproduced in the simulator.

## An owner that was paused between a move and its next write

A mover did not read its link back, since that lies in the slow bucket. Until it has stored an object in the new segment, it then has nothing to read back at all. In `WokenChildTest` it
woke after every bucket was wound back to before its shard's split, and acknowledged a row.

The first fix always read the link, with 300 ms to answer in. That puts up to 300 ms on the first writes after each move from a slow bucket, and it shifted two other scenarios' timing.
Now the link is read only if the segment has stood empty for a second, which an ordinary move's does not.
An owner that also cannot reach the old bucket still notices nothing. To wait for it would let a dead bucket stop a log that has left.

## A bucket that is added again

A takeover starts from the newest snapshot in any bucket. With the first buckets wound back to before a `bucket add`, a replay ended at position 4. With the bucket's record put back it ended at 157, in the undone history.

`bucket add` now refuses a bucket that holds logs, unless the cluster lists it. A takeover cannot tell the two histories apart, since a log that has moved looks the same.
The simulator adds buckets without that command, so the lasting test is in `ClusterBucketsTest`. The price is that a lost record of an added bucket cannot be made again by adding it, once logs have gone there.
