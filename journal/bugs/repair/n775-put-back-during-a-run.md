# N775: Putting back a lost part of the index during a run erased its dropped tables

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A run asked for the object, and the operator put it back while the next was copying. That one exited with 0, and deleted the table's files.

**Cause.** A run read the part at its start and at its end, and kept only the tables that it had seen both times.

**Fix.** It keeps every table of the second reading that is not live.

**Test.** `test_a_dropped_tables_part_may_be_put_back_during_a_run` failed before.

**Cost.** None.
