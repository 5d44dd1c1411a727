# A backup that its logs outran never ended

**Found by** the simulator (K141).

**How it showed.** A slow backup of a busy table read its logs again and again, with no bound.

**Cause.** A reader starts again whenever the log is trimmed under it, and may then have missed merges that it needs.

**Fix.** After 100 starts on one shard, it exits with 75 and says what to change. That makes it end. It does not make it succeed, which would need nodes to hold back their trims.

**Test.** `BackupTest.aRunThatEveryTrimOutrunsEndsAndSaysWhy`.
`aRunSucceedsHoweverSlowlyItReadsALog` is an expected failure.
