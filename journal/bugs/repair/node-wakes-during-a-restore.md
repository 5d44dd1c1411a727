# A node that woke before `accept-loss` had ended served a history that the restore had undone

**Found by** a reading of [the earlier fix](woken-node-claims-an-undone-child.md), and then reproduced on real processes. The case of an unsplit shard turned up while that was thought through.
Each skips the first step of a restore.

**How it showed.** A node was paused inside a takeover, and the bucket was restored. It woke before `accept-loss` began, or after that was killed before its snapshots or its marks, and served the undone child.
A node that was paused at its claim of an unsplit shard served that too, from memory, beyond a hole.

**Cause.** A restore frees the claim's position, and only what `accept-loss` stores last told the claimant so. An owner reads back its own objects, but not those before its claim.
And `accept-loss` took a woken node's first snapshot of a child for a lost split, so it stopped, and a second run kept the undone child.

**Fix.** Once its claim has landed, a node reads two things that the restore itself changes, so that no step of `accept-loss` matters:

- What the claim was built on. The log must be whole from the snapshot, and the object before the claim must not be a bar.
- The end of each ancestor's log. Unless that is a split, a replay of the ancestor decides.

Wherever the claim lands:

1. Before the restore: it is deleted, which the owner's next write notices.
2. Before the ancestor is barred: its log ends without the split, so the child does not exist.
3. While it is barred, by a run that is killed or not: it cannot be replayed, so the child is refused.
4. After its new snapshot, with or without marks: it has not split.

The child's objects stay behind. If the first reading of `accept-loss --restored` finds them, it cannot tell them from a torn copy: it refuses, and the backup is put back again. Once it has found
every split in the logs, it passes over children that turn up later. Its bars say so to a later run. Only children below the position that the bar's time gives are passed over, so a bar that a lost snapshot uncovers
hides no later split. A dry run stores nothing, as before.

**Rejected.** Storing the marks before the last reading. A run that follows a killed one would count them as lost positions, and they do nothing for a node that wakes before the command.

**Tests.** The three cases of `test_a_node_that_wakes_before_accept_loss_has_ended_does_not_serve_an_undone_child`, `test_a_node_that_was_paused_at_its_claim_does_not_serve_a_log_that_was_put_back`
and two of `UndoneChildTest` failed before. `FollowingTest` allowed an heir no read of the log that it had followed, and now expects exactly the one before its claim.

**Cost.** Each takeover makes one more listing and one small read, beside a listing that it made anyway. A child's also makes three requests in a row for each ancestor.
If an ancestor has really lost its split and its last snapshot, its children wait for `accept-loss` at their next takeover, as they already did after a restart of every node.

## Without the ancestor's bucket

A child must be able to change owner while its ancestor's bucket is down, so the fix above passed over an ancestor in another bucket that did not answer. A reading suggested that a woken node could then serve a child
of which a snapshot landed after the restore. In the simulator it did, and acknowledged a row. It was not tried on real processes.

**Fix.** The parent is passed over only if the store, read after the claim, shows that the child has been served before. Otherwise the node waits for the parent. Two things must be there:

- The child's first claim, which no trim deletes.
- A mark of the child, or a position since that claim which is no claim. The last release keeps its marks in the root's bucket, so its children go by the second.

**Rejected.** A mark or a record alone. A woken owner can have both on their way, with a later snapshot. An earlier claim alone is no better, since a node that never won can store one.

**A wrong first version** asked that of every ancestor. A model-run test of it split a shard while its parent's bucket was down, and neither child was served until that returned. A restore that undoes an earlier split
takes the later parent's log too, so that log is enough. `SpareEvidenceTest.aNewChildIsServedWhileItsGrandparentsLogIsOutOfReach` failed before this.

**Tests.** Two cases of `WokenChildTest` failed before, each with a bucket that hangs and one that fails. Two new cases of `SpareEvidenceTest` hold that either kind of evidence lets a child change owner.

**Cost.** A child that has never been served waits for its parent's bucket. So does one of the last release that has logged only claims, until this release has served it. A takeover that passes over an ancestor makes one more small read.

**Left.** Two paused nodes can still put the evidence back between them: one sends the child's first claim again, and its successor a later snapshot and a mark. `WokenChildTest` puts those objects in the store itself, and is
expected to fail. The child's bucket then looks as it does after an ordinary trim, so only waiting for the ancestor would close this, and no child could change owner during that outage.
