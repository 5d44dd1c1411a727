# N203: an empty first replacement got a follower `rows_replaced`

**Found by** an independent model-run test of the core, from a lead of the test of tables.

**How it showed.** A job's first run replaced nothing with nothing. A follower at that position was refused after the next run, though it could hold no row.

**Cause.** That commit added a snapshot, so the position was no longer 0.

**Fix.** A commit without files adds no snapshot to a table that has none.

**Test.** `DeletesTest.replacingNothingWithNothingLeavesATableWithoutASnapshot` failed before.

**Cost.** None.
