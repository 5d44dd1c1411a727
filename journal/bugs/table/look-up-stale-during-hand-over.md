# A look-up that met a hand-over or a split answered without the merged rows

**Found by** an independent model-run check of the cluster's history, which saw it twice before it was isolated. An earlier run of the project's
own history check had met it once, and it was then only documented.

**How it showed.** With a healthy store, a catalog look-up during a planned restart answered 200 in 0.3 s with an empty table, whose rows had been merged.

**Cause.** Once a log has queued its fence it refuses records, but is not yet closed. The look-up's version failed with `moved`, and
`Publisher.catchUp` took any failure as leave to answer from the last version.

**Fix.** A look-up that has not caught up when its log is no longer open fails with `moved`, and the next owner answers it. A look-up that
cannot catch up for any other reason is [K8](k8-stale-look-up.md).

**Test.** `LazyPublishingTest.aLookUpThatMeetsTheEndOfALogIsAnsweredByTheNextOwner`, which failed before the fix.

**Cost.** Such a look-up waits for the change of owner.
