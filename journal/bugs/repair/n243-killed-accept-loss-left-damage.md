# After a killed `accept-loss`, `verify` failed for good

**Found by** an independent model-run test of the operator's tools (N243).

**How it showed.** A log object was damaged, and the command was killed after storing the states. A rerun found nothing to do, and `verify` went on naming that object.

**Cause.** Damaged objects are replaced last. By then they lie below a snapshot, where no run looked.

**Fix.** The [same](k143-damaged-old-claim.md) as for any damaged old claim.

**Test.** `test_a_lost_claim_that_a_snapshot_covers_is_replaced` has a damaged claim below a snapshot. Only the finder's case has the kill.
