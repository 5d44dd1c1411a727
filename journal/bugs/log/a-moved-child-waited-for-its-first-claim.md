# A split's child that had moved still waited for its old bucket

Simulator seed 196 found it, once another change had shifted the draws. Shard 002a had moved its log from bucket 0 to 2. Bucket 0 then died, and so did the owner.
A takeover may pass over a parent whose bucket is down only if the store shows that the child was served before, and the proof was its first claim. That lay in bucket 0 too.
No row was at risk, but the shard waited for as long as the bucket was down.

| option | verdict |
| --- | --- |
| count such a shard as harmed in the simulator | An independent model-run reading refused it: the check was right, and the manual promised the takeover |
| keep a new object in the new bucket for ever | Trimming, repair and the checks for strays would all have to learn of it |
| the object at the snapshot's position | Sound, since it is stored before the snapshot is begun. It did not mend the seed: the first snapshot after a move is at the link, which is in the old bucket |
| **that, or else the first object after the move, unless it is a claim** | Built |

Two gaps remain, both by reasoning alone. A child that has written nothing since its move still waits. And if every bucket is wound back in place to before the split, beside an owner that
was paused between its move and its next write, that owner can store both objects again. It would then acknowledge rows by itself anyway, since it does not read its link back.
