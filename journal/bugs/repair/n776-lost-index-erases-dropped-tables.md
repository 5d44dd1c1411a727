# N776: A backup that lost its notes and its dropped part had those tables' files deleted

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The store lost the two newest objects of the index. The next run said nothing and deleted the files, so putting the objects back no longer helped.

**Cause.** Only those two objects showed that there were dropped tables. The entry under `runs/` could take no new field, since 0.3 must read it.

**Fix.** That entry's id, which is free text, ends in `+dropped`. This replaces the guess from a further part.

**Rejected.** Refusing whenever a copy is in no index, since a run that is killed while it clears up leaves those too.

**Test.** `test_a_run_that_finds_no_index_at_all_keeps_the_dropped_tables_files` failed before.

**Cost.** None. A backup that an earlier build of 0.4 made has no such sign until its next run.
