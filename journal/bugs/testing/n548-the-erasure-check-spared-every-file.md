# N548: The history check's search for erased rows could spare every file

**Found by** a whole run of CI, in `history-run-2`: "the search found no row, and so proves nothing".

**Cause.** The search spares uploads that landed after their sweep. One rule for that is meant for a dropped table: its folder was listed, and all that it held then has gone. But a living table's folder had been listed too, minutes before, and rewrites had since replaced every older file. So all 69 of its live files passed for late. The product did nothing wrong.

**Fix.** That rule applies only once the tables are dropped. On the failed run's trail, none of the 69 is spared now. The check is stricter than before.

**Test.** `test_a_living_tables_new_files_are_not_late_once_its_older_ones_have_gone`. The same steps count as late in the test above it, as they did for every table.
