# N883: With lost notes, `restore --table` denied that a dropped table was in the backup

**Found by** an independent model-run test of the fixes to backups.

**How it showed.** The store lost `index/N-notes`, and the command gave `no_such_table`. All the rows were there.

**Cause.** Only `backup` looked at the sign that a run has dropped tables.

**Fix.** The search among dropped tables goes on to a later backup if there is one, and otherwise fails as `corrupt` and names the object.

**Test.** `test_a_restore_names_the_lost_list_of_dropped_tables` failed before.
