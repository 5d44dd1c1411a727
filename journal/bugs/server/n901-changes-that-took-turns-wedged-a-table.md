# N901, N902: Changes that took turns wedged a table, and held up its namesake

**Found by** an independent model-run test of N731's fix, which caused both. Neither was released.

**How it showed.** 1,000 jobs each set the retention that a table already had. 0.3.0 took 2.7 s. Now 495 were done after 150 s, and an admin's change got no answer (N901).
And a dropped table's stuck change held up a new table of its name for 32 s (N902).

**Cause.** Each change waited for the one before, and began with a write to the log, which calls used to share. A call that timed out kept its place, and its retry took another. The line was kept by name.

**Fix.** No change waits before its first try. One that overlapped earlier changes of the same table id is worked out again once those have been tried, and these second tries share their writes too.
I thought of skipping the second try if the definition was unchanged. But an earlier change that failed with the loss of its shard may have been stored, and only the log can show that.

**Test.** In `CorrectedRulesTest`, 300 changes took 300 log objects, and the namesake's change did not end. Both failed first.

**Cost.** Overlapping changes take one more write to the log.
