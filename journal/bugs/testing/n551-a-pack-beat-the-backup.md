# N551: A test waited for a backup to copy logged rows that had been packed

**Found by** a whole run of CI, in `test_a_backup_holds_a_jobs_input_that_was_made_while_it_ran`.

**Cause.** The test pauses a backup as it copies a table's logged rows. On a crowded machine the node packed them before the backup began, so that request never came. The product did nothing wrong.

**Fix.** The test's nodes make no packs, as in the other test that pauses there. Its assertions are the same, and it still shows X43.

**Test.** That test. The race was not forced.
