# N662: A repeat that waited for its table's definition could outlive its key

**Found by** an independent model-run test of N545's fix.

**How it showed.** The repeat reached, in time, a node that had to look the table up while the store was paused. Its key expired meanwhile, and the rows were stored twice.

**Cause.** Each attempt took a new date, so the wait before it did not count.

**Fix.** A post is dated once, when its body has been received.

**Test.** `LateRepeatsTest.aRepeatThatWaitsForItsTablesDefinitionStoresNothing` doubled its row first.

**Cost.** None. Keys that a node of 0.3 stored have no grace, so the gap stays for them until they expire.
