# N815: A restore with a slow clock expired the staged parts

**Found by** an independent model-run reading of the operator's tools, and then reproduced.

**How it showed.** After a restore on a machine that was eight days slow, the first sweep deleted a staged part, and its commit got `no_such_part`.

**Cause.** The restore dated parts by its own clock, and nodes age them by the store's.

**Fix.** It dates them by the clock of the new cluster's store, as a node does.

**Test.** `test_a_restore_with_a_slow_clock_expires_no_staged_part` failed before.
