# N491: Of two dropped tables of one name, the older came back

**Found by** an independent model-run test of the fixes of X37, K107 and K109. No release had it.

**Cause.** Their parts were listed in the order in which their reads ended.

**Fix.** They are sorted by time.

**Test.** `test_backup_contents.py` delays the newer table's index part, which forces the race. It failed with the sorting taken out.
