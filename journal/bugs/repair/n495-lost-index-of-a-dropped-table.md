# N495: A backup silently gave up a dropped table whose index part was lost

**Found by** an independent model-run test of the fixes of X37, K107 and K109. No release had it.

**Cause.** A run took the tables of a damaged part for ones that it could copy again, and pruned their files.

**Fix.** A run fails if it cannot read the notes, or a part of dropped tables whose time is not up.

**Cost.** No backup finishes until the object is back, or `--keep-dropped 0s` gives up all dropped tables.

Their data files went [unchecked](dropped-tables-copies-went-unchecked.md) for a while longer.

**Test.** `test_backup_contents.py`.
