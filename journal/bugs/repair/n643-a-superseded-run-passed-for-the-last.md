# N643: a slow backup run deleted files of the last backup

**Found by** seed 31000233 of the simulator, in an independent model-run review of the fault tests. It was not tried on real processes. The walk at fault is in 0.3.0 too.

**How it showed.** A restore of a backup that had finished lacked a data file, and with it a table's rows. It said so.

**Cause.** Three runs overlapped.

1. Run 12 began and was slow. Run 13 began, listed `runs/`, and was paused before it had read the entries.
2. Run 14 finished, and deleted the entries before its own.
3. Run 12 wrote its result at the number 13, which was free again. It then saw the later entry and failed, as it should.
4. Run 13 woke, read that entry, and took run 12 for the last backup. It deleted the older copies that 12 did not use, of which 14 used one.

`Runs.lastFinished` took only a missing entry as the sign of a newer one. This is the trimmed hole that the shards' logs guard against with a second look.

**Fix.** It lists the entries again after it has found a result, and starts over if there is a new one. If there is none, the true result was there all along, above any hole. Restores use the same method.

**Test.** `BackupTest.aSlowRunDoesNotTakeASupersededOne…` failed first. The simulator now reports a restore's losses before it reads the result, where this seed said only "lacks cluster".

**Cost.** One more listing each time. A later run that finishes copies a missing file again, if the cluster still has it.
