# N645: the simulator wanted a cursor back from a tablet that had been dropped

**Found by** seed 31002711, in an independent model-run review of the fault tests. The fault was in the check.

**Cause.** A drop removed a table's tablets, and an accepted loss then undid it at the home. The table came back, named in the plan, with another shard's tablet empty.
The ledger excused that tablet's rows, but not a batch without rows, so `RestoresAreExact` missed its cursor.

**Fix.** Such a batch is excused as rows are: only at a loss, and in a table whose drop was asked for.

**Test.** That seed failed, and passes with only this change.
