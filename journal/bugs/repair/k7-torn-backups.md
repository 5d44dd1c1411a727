# K7: a backup that was copied while nodes ran left every table unreadable, and was called healthy

A known gap in the manual, reproduced by an independent model-run test of the operator's tools.

**How it showed.** After a restore of a copy made in order of key, 12 of 12 tables were `corrupt`. `status` was healthy, and `accept-loss` found nothing.

**Cause.** `objects/` is copied before the logs that name its files, and nothing looked for a file until it was read. No page said how to take a backup.

**Fix.** The manual has a procedure, with the nodes stopped. `accept-loss` looks for every pack, metadata file, manifest list and unpublished
data file that the manifests name. If one is missing and no shard is shut, it names the tables and objects, changes nothing and exits with 1.
A new owner looks for the same objects in the background, and reports a missing one as its shard's problem until it is back or no longer
needed. Only `verify` reads further into a base table.

**Tests.** `test_restore.py` runs the procedure, and a torn copy. The script takes the refusal by `accept-loss` for a failed run, and gives no verdict.

**Cost.** About two one-byte reads for each table when its home changes owner, four at a time for each shard. A backup needs a stop.

## A copy that lacks one data file or manifest

A tester's lead, which real processes bore out: `accept-loss --restored` exited with 0, and nodes were healthy while every scan of the table failed. Neither looked below the manifest list.

The command now reads every key that each base table reaches, and lists the table's folders (`BaseFiles`). It also looks for the merges that a tablet away from its home has yet to
have published. A new owner does the same for the current snapshot of each home. It begins one `sweep-interval` after the takeover and reads one table at a time, ten a second by default.
Looking at once was rejected, since it would compete with the checkpoints that a takeover has held up.

**Test.** Both cases of `test_a_copy_that_lacks_one_file_of_a_base_table_is_refused_and_is_not_healthy` failed before. `SalvageTest` has the unpublished merge.

**Cost.** For each table with rows, at each change of owner: two reads, one for each manifest, and a listing of its folder. A file of format 1 takes a read of its own.
Until a node has come to a table, it cannot know, so the procedure's `accept-loss` and `verify` still come first.
