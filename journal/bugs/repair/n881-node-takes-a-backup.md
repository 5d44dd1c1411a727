# N881: A node took a backup that had lost its `stripe`

**Found by** an independent model-run test of the fixes to backups.

**How it showed.** A node that was started there by mistake made an empty cluster. `restore` from that prefix then succeeded with no table.

**Cause.** Only `backup` and `restore` knew the second sign of a backup, from N812.

**Fix.** A node that would make a cluster, and `bucket add`, refuse a prefix that has a sound entry under `runs/`.

**Test.** `test_no_node_takes_a_backup_that_has_lost_its_reservation`. It was written with the fix, and only the finder's script was seen to fail before.

**Cost.** One more listing of each bucket when a cluster is made.
