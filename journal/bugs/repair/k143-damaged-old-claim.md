# `accept-loss` did not replace a damaged old claim

**Found by** reading the code (K143).

**How it showed.** `verify` reported a damaged claim below a snapshot for ever, and `accept-loss` found nothing to do.

**Cause.** The command only looked whether old claims were listed.

**Fix.** It reads each one, and replaces a damaged one as it does a missing one.

**Test.** `test_a_lost_claim_that_a_snapshot_covers_is_replaced` failed before.

**Cost.** One read for each claim that a shard keeps.

**Left.** A table whose home has lost its newest version without trace still fails its scans until the loss is accepted. The command mends that, and serving the table would hide lost rows.
A node that restarts on its disk now [notices that loss](../../decisions/log/landmarks.md), and names the command.
`test_known_recoveries.py` has the case of empty disks as an expected failure.
