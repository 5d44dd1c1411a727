# A shell commit ignored a folder under a column's new name (N322)

Found by an independent model-run test of the fixes to names, types and writers. The column was stored as null. The fix of N125 caused it.

**Cause.** The load knew only the names of the handle's opening, so the folder seemed to name no column.

**Fix.** A commit is refused if a folder has a name that a column got after the opening. Opening the transaction again cures it.

**Test.** `test_shell_jobs.py`, which failed first.

**Cost.** It is refused even if every row has a value of its own.

**Not looked into.** The tester once saw a commit with a former name and a new column gain that column and then be refused. The manual allows that.
