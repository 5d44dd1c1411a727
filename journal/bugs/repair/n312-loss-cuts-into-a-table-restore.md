# N312: After a loss that cut into a table's restore, jobs doubled or skipped their rows

**Found by** an independent model-run test of the fixes of backup and restore.

**How it showed.** `accept-loss` stopped no stream, so a job of 150 rows ended with 250 or 50.

**Cause.** A restore logs the rows at the home and the offsets at each tablet, and mismatches were found only by generations.

**Fix.** A tablet whose restoring mark disagrees with its home's has its streams stopped, by `accept-loss` and by `restore`. It needs the mark, and so level 4.

**Still open.** If the home's log is the one that was cut, `restore --yes` leaves the other tablets open at offsets whose rows are gone. `verify` reports the table. We first blamed the test, but an append there was really taken. That case is expected to fail.

**Test.** `test_a_loss_that_parts_a_restored_tables_rows_from_its_offsets_stops_its_streams`, seen failing without the fix.
