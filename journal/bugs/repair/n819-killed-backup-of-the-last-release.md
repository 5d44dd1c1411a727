# N819: After a killed backup of 0.3, runs exit with 1 (open)

**Found by** an independent model-run reading of the operator's tools, and then reproduced.

**How it shows.** A backup has dropped tables, and a run of 0.3 on it is killed. Runs of 0.4 then exit with 1, and say to put an object back or to give `--keep-dropped 0s`. One run with that flag cures it.

**Cause.** Release 0.3 does not know of dropped tables, and deletes their copies as it starts. Their index goes only when it finishes.

**What was tried.** No code. The first entry of a run does not say which release wrote it, so this looks like a loss by the store. Going on would give up dropped tables that could still be put back.

**Test.** `test_backups_go_on_after_a_killed_run_of_the_last_release` is expected to fail.
