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
