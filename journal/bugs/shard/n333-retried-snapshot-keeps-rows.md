# N333: A retried snapshot could leave a deleted row in an idle log

**Found by** an independent model-run test of [N111's fix](n111-deleted-rows-stay-in-other-logs.md). Snapshots failed for a while, a deleted batch was repeated, and the node was killed soon after the fault ended.

**Cause.** A retry skipped the empty object that keeps a snapshot off a position with rows. The next owner does not read that position, so it never learnt of them.

**Fix.** A retry takes the same steps as a first try if the log ends with rows. Taking them at every retry failed `LostLogTest`: an idle owner then wrote to a log that had lost objects, and gave the shard up.

Those steps also write an empty object after the snapshot. N111's first fix lacked it, and `StandbyTest` failed: with nothing after a snapshot, an heir must fetch the snapshot to check its state.

**Test.** `IdleLogTest.refusedRowsLeaveThoughSnapshotsHadBeenFailingAndTheNodesThenRestart`, seen failing first.
