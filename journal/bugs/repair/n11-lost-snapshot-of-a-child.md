# N11: a split shard's lost snapshot was not named, and `accept-loss` deleted its log and crashed

Found by two independent model-run tests, of the log and of the operator's tools.

**How it showed.** Nodes said for ever that the shard "kept changing while it was replayed". `accept-loss` deleted its log and then ended
with a `NullPointerException`, so putting the snapshot back no longer helped.

**Cause.** `Replay` gave null both for a parent that it had not seen to its end and for one that was cleared away. `Salvage`
deleted before it knew that what was left would load.

**Fix.** A child with no snapshot, whose parent has only its closing one, is `corrupt` unless a second listing shows a snapshot. The
message names the folder. `accept-loss` builds every state before it stores any, starts such a child empty, names the tables that its
remaining log speaks of, and keeps a copy of that log.

`StoredCluster` shares the replay. `table locations` and `manifest --store` now also refuse a log that is known to be short, where they
gave an old version as the current one. `table locations` lists the other shards' tables, names the damage and exits with 1.

**Tests.** `test_accept_loss.py` and `SalvageTest`. Both scripts now pass.
