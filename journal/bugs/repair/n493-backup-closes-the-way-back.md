# N493: Release 0.3 could not read a backup of a cluster at level 3

**Found by** an independent model-run test of the fixes of X37, K107 and K109. No release had it.

**How it showed.** After a drop and a backup by 0.4, the `restore` and `backup` of 0.3 failed with "format version 4".

**Cause.** The entry that finishes a run listed dropped and superseded tables, in fields of level 4.

**Fix.** At every level those lists go into `index/<run>-notes`, which 0.3 ignores. Parts with superseded entries are written again without them.

**Cost.** Two more reads in a run, and a write for the notes and for each such part. A backup by 0.3 erases the dropped tables.
If a repeat of a part's first upload lands after its rewriting, 0.3 finds that table twice. The notes protect 0.4 from that.

**Test.** `test_backup_contents.py`. It was an expected failure.
