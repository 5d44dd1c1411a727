# K109: A stopped cluster started on one original bucket and one copy

**Found by** an independent model-run test, as what was left of [N2](n2-copy-joins-the-original.md).

**Cause.** Only a running node's heartbeats showed a copy. That of a stopped cluster has the original's very bytes.

**Fix.** Nodes record in the store at which endpoints they have reached its buckets. Nodes and commands refuse a new list that shares some endpoints with a recorded one, but not all.
A list that is wholly new is a move of everything, or a node with its own gateway. The record is not on the disk, since a drill runs on fresh machines.

**Cost.** Moving one bucket needs one start with `bucket-moved`. A new route to only some buckets needs [a running node](n496-two-routes-to-one-bucket.md). Each start lists and writes once in two buckets.

**A whole copy** still takes clients' rows: starting one is the same act as moving the cluster, and clients must follow a move. But it is no longer silent.
A node whose [disk](../../decisions/log/landmarks.md) remembers writes at other endpoints does not start on a store that lacks them. That refuses a stale copy, and the return to the original after a drill.

**Left.** A copy behind the original's own endpoint, and a whole copy on fresh disks.

**Tests.** `test_witnesses.py`. The mix was an expected failure. The whole copy on fresh disks still is, in `test_known_copies.py`.
