# N112: A column that was dropped before its rows were merged stayed in the log

**Found by** an independent model-run test of the guards.

**How it showed.** The column's values were still in a log object six times later than the manual allows.

**Cause.** The merge itself left the column out, so no file was rewritten, and nothing marked the log as holding removed values.

**Fix, test and cost** are those of [N111](n111-deleted-rows-stay-in-other-logs.md). `IdleLogTest.rowsLeaveThatAreMergedBeforeTheyArePacked` is this case. The finder's script passes.
