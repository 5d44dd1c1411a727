# `accept-loss` did not mend a log that had lost an old claim

**Found by** an independent model-run test of the operator's tools, and at first [left](../../decisions/testing/leads.md), since no stored row depends on such a claim.

**How it showed.** A claim or a split below a shard's snapshot was deleted. `verify` reported it for ever, and `accept-loss` said that no log had lost anything.

**Cause.** The command looked only at what a replay reads. But the old claim is what stops a deposed owner that has slept until now.

**Fix.** The plan names each such key, and accepting it stores a claim there with put-if-absent. Its epoch is 0, so if the snapshot is lost too, a replay stops there as at the hole. No log is barred for this, and no row is given up.

**Test.** `test_a_lost_claim_that_a_snapshot_covers_is_replaced` failed before.

**Cost.** None for nodes.

**Left.** The command does not read old claims, so it does not replace one that is there but damaged. Delete that one first.
