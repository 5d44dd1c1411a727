# N314: At level 3, a `restore --table` that had to start over refused its own table

**Found by** an independent model-run test of the fixes of backup and restore. No release had it.

**How it showed.** The command said that the table already existed, and left it open, with offsets and no rows.

**Cause.** A run knew its own table only by the mark, which needs level 4.

**Fix.** It also knows it by its id, and starts over if the table is still empty.

**Test.** `test_a_restore_starts_over_on_nodes_that_cannot_mark_its_table`, seen failing without the fix.
