# A node with one live bucket and one copied bucket joined the cluster, and rows were lost

**Found by** an independent model-run test of the core under faults.

**How it showed.** A second node was given the live first bucket and a backup of the second, by one wrong URL in `--endpoint`. It was handed half of the shards, and put
their tables' files in the backup. Once it had gone, 4 of 28 checkpointed tables were `corrupt`.

**Cause.** A copy has the original's `identity`, and [trust between nodes](../control/n2-copy-joins-the-original.md) was content with a heartbeat in either bucket.

**What would not do.** Asking for the heartbeat in every bucket makes the two nodes strangers. Each then takes the other for dead, and they fight over the logs that they do share,
with the same loss. The odd node has to find out by itself, before it writes. Stamps that each run leaves in every bucket would show a stale one even with the cluster stopped,
but would also refuse every backup that was taken while a node started, and miss a copy of a running cluster.

**Fix.** A heartbeat now goes to every bucket that the cluster began with, and says which beat each of them last took (`Reach`). Before a node uses a bucket, `CopiedBucket`
compares its heartbeats with the first bucket's, both ways. If a node keeps saying in one that the other takes its heartbeats, and nothing changes there, the bucket is refused. The
check is part of the bucket's guard, so it also holds for a bucket that was down at the start. It needs no link to any peer, and a dead node's heartbeats refuse nothing.

**What it cannot see.** A mix while no node of this release is running on the originals, or a copy that replication keeps up to date. `test_known_copies.py` has the first, as an expected failure.

**Tests.** `CopiedBucketTest` tries every mix of three buckets, and fails without the check. `BucketDownTest` checks what real heartbeats say. The tester's script passes both ways round.

**Cost.** One small write every 3 s from each node to each bucket past the second. A start reads the heartbeats of each bucket, and takes up to 6 s longer if they disagree.

## A copy passed while its original was down

A later independent model-run test of the cluster gave a node the backup during an outage of the original, which is when an operator would. It joined, and 4 of 18 checkpointed tables
were `corrupt` once it had gone. The check waited for the running node to report a *further* beat in the doubted bucket, and none comes during an outage.

It is now enough that the node goes on beating, and that the doubted bucket lacks the last beat which it is said to have taken. `aCopyIsRefusedWhileItsOriginalIsDown` fails without this.

A copy still passes if every running node started during the outage: that looks just like an original which has come back. And an original is refused, wrongly, if an older heartbeat
lands on top of a node's last and that node is then cut from it. That ends when the node is stopped or mended.
