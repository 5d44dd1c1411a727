# A cluster that was wound back replaced its own backup

**Found** by an independent model-run test. It backed up 100 rows, put an earlier copy of the bucket back, and ran `backup` again, as a schedule would. That run exited with 0, and deleted
the only copy of 95 rows. A bucket that is wound back whole takes its marks and heartbeats with it, so nothing in it shows the loss.

**Fix.** The backup is the witness. A run records the position and the origin of the last state that it read of each shard, and the next run treats a shard that has not
passed through that state as damaged. Origins carry through splits.

**Tried first:** comparing positions alone, at the end of a run. That holds only until nodes have filled the same positions again.

`accept-loss` is not exempt. If it gave up nothing that the backup read, the origins still hold. Otherwise the backup has rows that the cluster lacks, and a person should choose.

**Also found:** the test of one wound-back bucket out of two failed on a crowded machine. Once a sweep has discarded a split parent's log, a child whose bucket is wound back to before the split has no
state anywhere, and its tables are gone. The restore reported the shard, but its words promised that streams would resume. They now say what happened, and the test turns sweeps off, since
it is about a child that can be rebuilt. Not done: finding such tables again by their Iceberg files in the other buckets.
