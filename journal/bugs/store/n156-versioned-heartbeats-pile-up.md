# N156: Heartbeats piled up in a versioned bucket, and at its limit a restart split the cluster

**Found by** an independent model-run test of the log, on MinIO with a lowered limit of versions.

**How it showed.** After a rolling restart each of three nodes saw only itself, and they took 400 shards from each other in 30 s.

**Cause.** Each node overwrites one key for ever. Once the store refused that, a new run started all the same, and its peers, finding no heartbeat of it, took it for a stranger.

**Fix.** An overwrite deletes the versions that it has replaced (`SpentVersions`). Only those that had been answered before it was sent go, since deleting the newest would bring back an older beat.
And a node whose first heartbeat is refused does not start, and says why. Changing the key from time to time was rejected, since 0.3 could not find it during an upgrade.

**Tests.** Two cases of `test_heartbeats.py`, seen failing first. The finder's script passes.

**Cost.** One DELETE for each heartbeat, only in a versioned bucket. It needs `s3:DeleteObjectVersion` on those keys. A node that lacks it warns once, and its versions pile up as before.
