# A node that was paused while taking a child served it after a restore had undone the split

**Found by** an independent model-run test of the operator's tools, which paused a node in mid-split. One of the cluster then showed that any takeover of a child will do.
Both skip the first step of a restore, but `accept-loss` promises to fence a node that was overlooked.

**How it showed.** After `accept-loss --restored` the node woke and served the child from the undone history, and its peers let go of the restored parent. Tables lost the rows acknowledged
since the restore, or named packs that were gone. Rows acknowledged after the waking went at the next restart.

**Cause.** `accept-loss` can fence only the logs that exist. The claim landed in an empty folder, where no snapshot overtook it. [The check of a child's descent](woken-node-knows-an-undone-split.md) had been made before the pause.

**Fix.** Once its claim on a child has landed, a node reads the marks and makes that check again. A claim that landed before the restore is deleted by it, which the owner's next write notices.

**Rejected.** Reading the parent's split back between the child's first snapshot and its claim. A pause can follow that read too.

**Test.** Both cases of `test_a_node_that_was_paused_while_taking_a_child_does_not_serve_it_after_a_restore` failed before.

**Cost.** Each takeover of a child lists the marks twice, the second time beside a listing that it made anyway. While one of the first two buckets hangs, it waits for that bucket twice.

**What this missed.** The marks are the last thing that `accept-loss` stores, so [a node that woke before them](node-wakes-during-a-restore.md) still served the child.
