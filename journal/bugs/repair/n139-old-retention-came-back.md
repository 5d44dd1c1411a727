# A shortened log brought back a retention that had been turned off

**Found by** an independent model-run test of the operator's tools (N139).

**How it showed.** The home's log lost `retention --off`. After `accept-loss`, the old retention removed 100 rows that had been backfilled into a sound shard.

**Cause.** Mending fenced a wound-back home's writers, and left its rules in force. `restore --yes` did the same.

**Fix.** `accept-loss` turns off the retention of each table whose home is wound back, and a restore that of each table which a loss names. Both say what it was.
If every log is short, namespaces' defaults may have come back too, and are turned off as well.

**Test.** `test_a_retention_does_not_come_back_with_a_shortened_log` failed before, for both commands.

**Rejected.** Turning off every table's retention, in case another log lost its end without trace. Such a loss brings a retention back whether or not anyone runs the command, and the guarantees assume it away.

**Cost.** The operator sets the listed retentions again.
