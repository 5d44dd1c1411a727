# N771: `backup --keep-dropped 0s` left a dropped table's rows in the backup

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Two tables shared a pack, and one was dropped. The run copied that pack whole for the other's sake. Deleted rows could get in likewise.

**Cause.** [N582](n582-dropped-table-keeps-others-rows.md)'s fix cut packs only for dropped tables.

**Fix.** Every part of the index has its packs cut to the rows that it names. The whole copy goes when the run has finished.

A cut is named by its pack as well as its content, since a whole restore gives each range to one shard, and two tables can have equal rows.

**Rejected.** Cutting before the copy. A slow run gets on only because a pack that it has copied serves every later reading, whatever has been merged since.

**Test.** `test_a_live_table_brings_no_erased_rows_of_its_neighbour_into_a_backup` failed before.

**Cost.** A pack that is partly merged, or shared between parts, is read back and stored a second time, and the next run copies it from the cluster again. On a busy cluster that is most packs, so unmerged rows cost about twice the traffic. This was not measured.
