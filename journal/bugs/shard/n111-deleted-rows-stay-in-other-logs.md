# N111: Deleted rows stayed in the logs of a table's other tablets

**Found by** an independent model-run test of the guards.

**How it showed.** Long after the time that a delete had printed, the rows could still be found with `grep` in the logs of idle shards.

**Cause.** An idle log was trimmed only if it had unpacked rows, or if a removal had been published in it. Rows that a checkpoint merged before they were packed met neither condition, and only a table's home publishes.

**Fix.** The rule no longer asks why rows should go. A snapshot is due whenever the log since the last one may hold rows (`Manifest.rowlessFrom`).

The finder's fix, a snapshot after any append, was not enough. A trim keeps the object at the snapshot's own position, so the snapshot must come later than the last append,
and a refused append may have nothing after it. The packer then writes an empty object first. A split's snapshots hold rows too. So the records by which rows leave memory also make a snapshot due, which a new owner learns from its replay.

**Test.** `IdleLogTest` has a delete, a checkpoint, a dropped table with a restart, a split and a fenced writer. All five failed first. It also checks that an idle cluster stops making snapshots. The finder's script passes.

**Cost.** A shard that falls idle makes one or two more snapshots. A busy one made them already.
