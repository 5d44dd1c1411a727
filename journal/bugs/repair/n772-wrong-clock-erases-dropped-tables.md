# N772: One backup with a wrong clock erased the dropped tables

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A run that was eight days slow first missed a table, and the next run deleted its only copy. One run that was fast did it alone.

**Cause.** The command's own clock dated the drop, aged it, and ordered the tables for `--dropped`.

**Fix.** The later of that clock and the backup store's dates a drop, and the earlier ages it. The order is now that in which runs missed the tables.

**Test.** `test_no_wrong_clock_erases_a_dropped_table_or_reorders_it` failed before.

**Cost.** A wrong clock keeps dropped tables longer, by its error. A store that sends no `Date` leaves only the command's clock.
