Superseded by [no-restore-in-place](../../decisions/repair/no-restore-in-place.md).

# `accept-loss --restored` accepted a torn copy, and dropped whole tables

Found by an independent model-run test of the operator's tools.

**How it showed.** After a copy that was taken while a node ran, or put back only half way, the documented step exited 0 and `verify` said
`sound`, with tables gone. Finishing the copy did not bring them back.

**Cause.** The step refused only a table that lacked a file. A shard that lacks its log replays as empty, and so lacks nothing.

**Fix.** A backup of one instant has no short log and no shards that disagree, so `--restored` now refuses any, and changes nothing. A plain
`accept-loss` still gives them up.

**Test.** `test_restore.py`.

**Left.** A copy that ends exactly where no mark or upload bears witness is [K2](k2-a-loss-that-nothing-shows.md).
