# A split that `accept-loss` gave up lived on in a heartbeat, and its shard stayed unserved

Found by an independent model-run test of the operator's tools.

**How it showed.** A shard split, its node was killed, and the split and both children were lost. After `accept-loss` no node became ready.

**Cause.** The command took the parent for unsplit. Nodes learnt the children's names from the old heartbeat, and never forget a split.

**Fix.** A split that any heartbeat or mark shows now stands. The parent's log is barred and closed, and both children start from what is
left of it. Deleting the heartbeats was rejected, since a paused node would still know the names.

**Test.** `SalvageTest`, where a mark shows the child.
