# `probes/0` was both an object and a folder

Found by an independent model-run test of the operator's tools.

**How it showed.** Once a node had probed a bucket, a backup to a disk failed. On MinIO, emptying the bucket left the copies of marks behind,
and a sound restore was then said to have lost rows.

**Cause.** The fix of [N8](../store/n8-lost-shard-folder.md) kept those copies under `probes/<n>/`, and a probe is the object `probes/<n>`.

**Fix.** They are under `mirrors/<n>/`. The probe could not move, since the last release writes it too. No release has written the old keys.

**Test.** `test_restore.py`.
